package mpeg

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

// ErrMissedJump means that the timestamps jump at an offset that the probe has not read.
var ErrMissedJump = fmt.Errorf("%w: the timestamps jump between the samples of the probe", segment.ErrSuperseded)

// ErrMissedStream means that the source has audio of which the probe has read no packet.
var ErrMissedStream = fmt.Errorf("%w: an audio stream lies between the samples of the probe", segment.ErrSuperseded)

// WatchJumps returns a view of source whose consecutive reads fail with ErrMissedJump at a jump that a
// full scan would remove. source must have the spans of a sampled layout applied. Unless sampledIDs, a result
// of ScanLayout, is nil, reads also fail with ErrMissedStream at the second packet of another audio stream.
func WatchJumps(source *io.SectionReader, description *media.Description, sampledIDs []int64) *io.SectionReader {
	if source.Size() <= container.ReadBudgetBytes {
		return source
	}
	watcher := &jumpWatcher{
		source: source, description: description, referenceID: description.ListMediaStreams()[0].ID, sampledIDs: sampledIDs,
	}
	return io.NewSectionReader(watcher, 0, source.Size())
}

type jumpWatcher struct {
	source      *io.SectionReader
	description *media.Description
	referenceID int64
	sampledIDs  []int64
	// missedHeaders maps the ID of each other audio stream to the header that was read last.
	missedHeaders sync.Map
	// readEnds maps the end offset of each read that no other has continued to its readEnd.
	readEnds sync.Map
}

// readEnd holds the last header of the reference stream so far, and the last bytes, in which another can start.
type readEnd struct {
	previous header
	tail     []byte
}

func (w *jumpWatcher) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := w.source.ReadAt(buffer, offset)
	stored, _ := w.readEnds.LoadAndDelete(offset)
	end, _ := stored.(readEnd)
	start := offset - int64(len(end.tail))
	end.tail = append(end.tail, buffer[:count]...)
	for _, current := range identifyHeaders(end.tail, start, w.description.Format == media.FormatMPEGTS) {
		if w.isMissedAudio(current, end.tail[current.offset-start:]) {
			return 0, ErrMissedStream
		}
		if current.id != w.referenceID || current.offset <= end.previous.offset {
			continue
		} else if end.previous.fields != nil {
			if err := w.checkJump(end.previous, current); err != nil {
				return 0, err
			}
		}
		end.previous = current
	}
	end.previous.fields = bytes.Clone(end.previous.fields)
	end.tail = bytes.Clone(end.tail[max(len(end.tail)-2*transportPacketBytes, 0):])
	w.readEnds.Store(offset+int64(count), end)
	return count, err
}

// isMissedAudio requires two headers with close timestamps, because a transmission error can change the ID of one.
func (w *jumpWatcher) isMissedAudio(current header, packet []byte) bool {
	if w.sampledIDs == nil || slices.Contains(w.sampledIDs, current.id) || current.isVideo() ||
		w.description.IsStreamKnown(current.id) {
		return false
	}
	if current.streamID == privateStreamID && w.description.Format == media.FormatMPEGTS {
		const ac3SyncWord, dtsSyncWord = "\x0B\x77", "\x7F\xFE"
		payload := packet[min(packetPrefixBytes+3+int(packet[packetPrefixBytes+2]), len(packet)):]
		if !bytes.HasPrefix(payload, []byte(ac3SyncWord)) && !bytes.HasPrefix(payload, []byte(dtsSyncWord)) {
			return false // Subtitles and teletext have that stream ID too.
		}
	}
	current.fields = bytes.Clone(current.fields)
	stored, _ := w.missedHeaders.Swap(current.id, current)
	previous, exists := stored.(header)
	return exists && previous.offset != current.offset &&
		max(measureDistance(previous, current), measureDistance(current, previous)) < maxInterleaveTicks
}

// checkJump applies the criteria of the probe to two consecutive headers of the reference stream.
func (w *jumpWatcher) checkJump(before, after header) error {
	distance := measureDistance(before, after)
	if distance >= -maxBackwardJump && distance <= maxForwardJump || after.offset-before.offset > maxInterleaveBytes {
		return nil
	}
	s := newLayoutSearch(w.source, w.description)
	s.referenceID, s.spans = w.referenceID, []Span{{}}
	for _, stream := range w.description.ListMediaStreams() {
		s.firstOffsets[stream.ID] = stream.StartOffset // isPause reads further only in a source with several streams.
	}
	if err := s.scanRange(before, after); err != nil || len(s.spans) == 1 {
		return err
	}
	return ErrMissedJump
}
