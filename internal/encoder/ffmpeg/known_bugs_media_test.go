package ffmpeg

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/segment/fragment"
	"github.com/dimora/playhead/internal/source"
)

// expectSymptom is knownbug.Expect for a condition.
func expectSymptom(t *testing.T, isPresent bool, format string, arguments ...any) {
	t.Helper()
	var symptom error
	if isPresent {
		symptom = fmt.Errorf(format, arguments...)
	}
	knownbug.Expect(t, symptom)
}

// padTransportStream adds null packets after each packet with streamID, up to about sizeBytes if those are the majority.
func padTransportStream(data []byte, streamID uint16, sizeBytes int) (padded []byte) {
	nullPackets := bytes.Repeat(append([]byte("\x47\x1F\xFF\x10"), make([]byte, 184)...), sizeBytes/len(data))
	for packet := range slices.Chunk(data, 188) {
		if padded = append(padded, packet...); binary.BigEndian.Uint16(packet[1:])&0x1FFF == streamID {
			padded = append(padded, nullPackets...)
		}
	}
	return padded
}

func TestMatroskaAudioGapPlaysAroundAMissingChunk(t *testing.T) {
	t.Parallel()
	sparse := sparseSource{extension: "mkv", options: "-s 448x448 -c:v rawvideo -c:a flac", audioGap: interval{10, 290}}
	title := probeTitle(t, sparse.generateSource(t))
	job, offset := title.newJob(firstAudioTrack, 125, 126), title.file.Size()/10
	job.File = gappedFile{title.file, []source.Range{{Start: offset, End: offset + 1<<20}}}
	err := title.encoder.Encode(t.Context(), job, func(uint32, []byte) error { return nil })
	expectSymptom(t, reader.IsDamage(err), "segment 125 is refused: %v", err)
}

type failureCountingFile struct {
	source.File
	failureCount atomic.Int64
}

func (f *failureCountingFile) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(ctx, buffer, offset)
	if reader.IsDamage(err) {
		f.failureCount.Add(1)
	}
	return count, err
}

func TestMatroskaAudioInAMissingChunkIsRefusedAfterFewReads(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateFile(t, "mkv", "-f lavfi -i sine=d=12 "+largeRawVideo+" -c:a flac"))
	job, middle := title.newJob(firstAudioTrack, 3, 4), title.file.Size()/2
	file := &failureCountingFile{File: gappedFile{title.file, []source.Range{{Start: middle, End: middle + 16<<20}}}}
	job.File = file
	require.True(t, reader.IsDamage(title.encoder.Encode(t.Context(), job, func(uint32, []byte) error { return nil })))
	knownbug.ExpectExcess(t, "the number of failed reads", file.failureCount.Load(), 10, 50)
}

func TestListedVideoWithoutPacketsAddsNoFullRead(t *testing.T) {
	t.Parallel()
	data := generateFile(t, "ts",
		"-f lavfi -i color=s=64x48:d=1 -f lavfi -i sine=d=200 -c:v libx264 -bsf:v noise=dropamount=1 -b:a 64k")
	title := newTestTitle(t, padTransportStream(data, 0x101, 200<<20))
	_, err := title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
	require.NoError(t, err)
	readBytes := title.file.readBytes.Load()
	// The other reads of the probe take 1.2 times the size.
	expectSymptom(t, readBytes >= title.file.Size()*3/2, "the probe reads %d bytes of a source of %d", readBytes, title.file.Size())
}

func TestDamageWithinAFrameIsNotCopied(t *testing.T) {
	t.Parallel()
	data := generateDamagedSource(t, "mp4", h264Options, func([]byte) {})
	title := probeWithOriginal(t, data)
	intact := title.remuxTrack(t, segment.TrackOriginal)
	samples, err := fragment.ParseSamples(intact[1])
	require.NoError(t, err)
	frame := samples[1].Data
	data[bytes.Index(data, frame)+len(frame)/2] ^= 0x10
	_, err = title.encodeRun(t, segment.Track360p, 0, 1)
	require.ErrorIs(t, err, transcode.ErrDamagedFrame)
	_, err = title.encoder.Remux(t.Context(), title.newJob(segment.TrackOriginal, 0, 1))
	expectSymptom(t, err == nil, "the original has a frame that does not decode")
}
