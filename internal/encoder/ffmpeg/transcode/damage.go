package transcode

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// The start filter logs one of these for each frame, up to the first that it accepts.
	rejectedMessage, acceptedMessage = "0.000000", "1.000000"
	// The H.264 decoder rejects a packet with noSliceMessage. That is no damage, unless it follows sliceErrorMessage.
	noSliceMessage, sliceErrorMessage = "no frame!", "decode_slice_header error"
	// maxTruncationErrorCount is the number of messages that the incomplete last frame of a recording can cause.
	maxTruncationErrorCount = 2
)

// ErrDamagedFrame means that the decoder has reported an error.
var ErrDamagedFrame = problem.Errorf(problem.SourceDamaged, "a video frame that the segment needs is damaged")

// damageMessage matches what the supported versions of ffmpeg log for a frame that a decoder has concealed or rejected.
var damageMessage = regexp.MustCompile("^(" + resident.CorruptFrameMessage + "|" + resident.DecodingErrorMessage +
	"|Decoding error|Error submitting packet to decoder)")

// concealmentMessage matches what the H.264 decoder logs for a frame whose error flag its threads can lose.
var concealmentMessage = regexp.MustCompile(`concealing \d+ DC, \d+ AC, \d+ MV errors in (.) frame$`)

// incompleteScanMessage matches what the JPEG decoder logs before it outputs a part of a picture as a valid frame.
var incompleteScanMessage = regexp.MustCompile(`^(error y=\d+ x=\d+|overread \d+)$`)

// resynchronizationMessage matches what the demuxers of FLV, Ogg and ASF log when they skip damaged bytes.
var resynchronizationMessage = regexp.MustCompile(`^(Packet mismatch|CRC mismatch|ff asf bad header)`)

// readFailureMessage matches what ffmpeg logs when a demuxer gives up, which it then treats as the end of the input.
var readFailureMessage = regexp.MustCompile(`^(Error during demuxing: )?Invalid data found when processing input`)

// buildStartFilter drops the frames before the first one for which the expression condition is true.
func buildStartFilter(condition string) string {
	const warningLevel = 24
	return fmt.Sprintf("select='if(ld(0),1,st(0,print(gt(%s,0),%d)))'", condition, warningLevel)
}

// damageMonitor finds decoding errors in the log of ffmpeg, which would otherwise conceal them or repeat a frame.
// Errors before the first frame that the filters accept are an effect of the seek, and do not count.
type damageMonitor struct {
	in input.Input
	// lastIndex is the first segment whose decoding can reach the last frame.
	lastIndex uint32
	// isProvisional means that a decode with one thread will confirm any damage.
	isProvisional bool
	isJPEG        bool

	mutex          sync.Mutex
	hasStarted     bool
	lacksReference bool
	hasConcealed   bool
	errorCount     int
	lastMessage    string
	// slicelessCount is the number of coming decoding errors that a packet without a slice explains.
	slicelessCount int
}

// newDamageMonitor returns the monitor of one input for a video of codec that ends at the media time end.
func newDamageMonitor(in input.Input, codec string, end time.Duration, isProvisional bool) *damageMonitor {
	return &damageMonitor{
		in: in, lastIndex: segment.ToIndex(end - time.Second), isProvisional: isProvisional, isJPEG: codec == "mjpeg",
	}
}

func (m *damageMonitor) visitLine(line string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// The message of another thread can land within a line of reportFilter.
	if position := strings.Index(line, resident.CorruptFrameMessage); position > 0 &&
		(strings.HasPrefix(line, "n:") || strings.HasPrefix(line, "color_range:") || strings.HasPrefix(line, process.TaggedShowinfo)) {
		line = line[position:]
	}
	switch concealment := concealmentMessage.FindStringSubmatch(line); {
	case concealment != nil:
		// Before the start, a B-frame can lack a reference, and the analysis of a source decodes other frames.
		m.hasConcealed = m.hasConcealed || m.hasStarted || (m.in.Command.Feed != nil || m.isProvisional) && concealment[1] != "B"
		m.lastMessage = concealment[0]
	case m.isJPEG && incompleteScanMessage.MatchString(line):
		m.hasConcealed, m.lastMessage = m.hasConcealed || m.hasStarted || m.in.Command.Feed != nil || m.isProvisional, line
	case line == acceptedMessage:
		m.hasStarted = true
	case line == rejectedMessage:
		m.errorCount, m.hasConcealed = 0, false
	case line == noSliceMessage && m.hasStarted && m.in.Command.Feed == nil:
		m.slicelessCount++
	case line == sliceErrorMessage && m.hasStarted:
		m.slicelessCount--
	case m.slicelessCount > 0 && damageMessage.MatchString(line) && !strings.HasPrefix(line, resident.CorruptFrameMessage):
		m.slicelessCount--
	case m.in.OmitsHEVCPictures && strings.HasPrefix(line, "Could not find ref"):
		m.lacksReference = true
	// The message about a concealed frame directly precedes that frame.
	case damageMessage.MatchString(line) && (m.hasStarted || strings.HasPrefix(line, "corrupt")),
		m.hasStarted && resynchronizationMessage.MatchString(line),
		m.in.Command.Feed == nil && readFailureMessage.MatchString(line):
		m.errorCount, m.lastMessage = m.errorCount+1, line
	}
}

// checkSegment must follow the last packet of the segment at index.
func (m *damageMonitor) checkSegment(index uint32) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lacksReference {
		return fmt.Errorf("%w: a reference picture is missing", ErrWrongFrames)
	}
	// An index delivers only complete packets.
	mayBeTruncated := m.in.Command.Feed == nil && index >= m.lastIndex && m.errorCount <= maxTruncationErrorCount
	if (m.errorCount > 0 || m.hasConcealed && m.hasStarted) && !m.in.MayLosePackets && !mayBeTruncated {
		return fmt.Errorf("%w: %.200s", ErrDamagedFrame, m.lastMessage)
	}
	return nil
}
