package ffmpeg

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// gappedFile fails each read that touches one of gaps.
type gappedFile struct {
	source.File
	gaps []source.Range
}

func (f gappedFile) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	for index, gap := range f.gaps {
		if offset < gap.End && gap.Start < offset+int64(len(buffer)) {
			return 0, problem.Errorf(problem.SourceDamaged, "chunk %d is missing", index)
		}
	}
	return f.File.ReadAt(ctx, buffer, offset)
}

func TestSegmentsBeforeAMissingChunkPlayWithoutAnIndex(t *testing.T) {
	t.Parallel()
	for _, format := range []signal{
		{extension: "ts"}, {extension: "flv", options: "-c:a aac"}, {extension: "mkv", options: "-live 1"},
		{extension: "mp4", options: "-c:a aac -movflags frag_keyframe+empty_moov"},
	} {
		t.Run(format.extension, func(t *testing.T) {
			t.Parallel()
			data := generateLargeSource(t, format.extension, format.options, 40)
			intact, title, size := probeTitle(t, data), newTestTitle(t, data), int64(len(data))
			file := gappedFile{title.file, []source.Range{{Start: size * 6 / 10, End: size * 7 / 10}, {Start: size * 9 / 10, End: size}}}
			var err error
			title.Probe, err = title.encoder.Probe(t.Context(), segment.TitleRef{}, file)
			require.NoError(t, err)
			require.InDelta(t, 40, title.Manifest.Duration.Seconds(), 4)
			require.Contains(t, title.Manifest.Warnings[len(title.Manifest.Warnings)-1], "is missing")
			for _, track := range []segment.Track{segment.Track360p, firstAudioTrack} {
				var played [][]byte
				job := title.newJob(track, 0, title.Manifest.SegmentCount())
				job.File = file
				err = title.encoder.Encode(t.Context(), job, func(_ uint32, data []byte) error {
					played = append(played, data)
					return nil
				})
				require.Equal(t, problem.SourceDamaged, problem.GetCode(err), err)
				require.ErrorContains(t, err, "chunk 0 is missing")
				require.GreaterOrEqual(t, len(played), 8, "the first gap starts at 24 s")
				expected, err := intact.encodeRun(t, track, 0, uint32(len(played)))
				require.NoError(t, err)
				if track == segment.Track360p {
					require.True(t, slices.EqualFunc(expected, played, bytes.Equal), "the video differs from that of the intact source")
					continue
				}
				decodeAudio := func(decoded *testTitle, segments [][]byte) []float32 {
					return decodeSamples(t, slices.Concat(decoded.Manifest.FindTrack(track).InitSegment, slices.Concat(segments...)))
				}
				require.InDeltaSlice(t, decodeAudio(intact, expected), decodeAudio(title, played), 0.02)
			}
			_, err = title.encodeRun(t, segment.Track360p, 15, 16)
			require.ErrorIs(t, err, segment.ErrSuperseded, "the chunks have returned")
		})
	}
}

func TestAudioThatIsStoredAfterAMissingChunkIsNotPlayedAsSilence(t *testing.T) {
	t.Parallel()
	data := generateLargeSource(t, "ts", "", 40)
	size := int64(len(data))
	const packetBytes, audioID = 188, 0x101
	for offset := size * 3 / 10 / packetBytes * packetBytes; offset < size*6/10; offset += packetBytes {
		if id := data[offset+1 : offset+3]; binary.BigEndian.Uint16(id)&0x1FFF == audioID {
			binary.BigEndian.PutUint16(id, 0x1FFF) // The prefix lacks the audio from 12 s on.
		}
	}
	title := newTestTitle(t, data)
	file := gappedFile{title.file, []source.Range{{Start: size * 6 / 10, End: size * 7 / 10}}}
	var err error
	title.Probe, err = title.encoder.Probe(t.Context(), segment.TitleRef{}, file)
	require.NoError(t, err)
	job := title.newJob(firstAudioTrack, 7, 8)
	job.File = file
	err = title.encoder.Encode(t.Context(), job, func(uint32, []byte) error { return nil })
	require.Equal(t, problem.SourceDamaged, problem.GetCode(err), err)
}

func TestSegmentsAfterMissingChunksMatchTheIntactSource(t *testing.T) {
	t.Parallel()
	const seconds, encoderOptions = 80, "-c:v libx264 -preset superfast -sc_threshold 0 -b_strategy 0 "
	// Within the read budget, a keyframe after a missing chunk needs its own parameter sets.
	const x264Options = encoderOptions + "-b:v 7M -maxrate 7M -bufsize 1M -x264-params filler=1 "
	const openGOPOptions = x264Options + "-x264opts open-gop=1 "
	for name, format := range map[string]signal{
		"FLV":            {extension: "flv", options: x264Options + "-r 25 -g 25 -c:a mp3"},
		"live Matroska":  {extension: "mkv", options: x264Options + "-c:a ac3 -live 1"},
		"fragmented MP4": {extension: "mp4", options: x264Options + "-c:a ac3 -movflags frag_keyframe+delay_moov"},
		"MPEG-4 in AVI":  {extension: "avi", options: "-c:v mpeg4 -q:v 1 -c:a pcm_s16le"},
		"H.264 in AVI":   {extension: "avi", options: encoderOptions + "-qp 4 -c:a pcm_s16le"},
		"WMV":            {extension: "wmv", options: "-c:v wmv2 -q:v 1 -c:a pcm_s16le"},
		// The filter adds the parameter sets to the only IDR picture, as the concat demuxer does.
		"open GOPs in MP4": {extension: "mp4", options: openGOPOptions + "-c:a ac3"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := generateFile(t, format.extension, "-f lavfi -i color=gray:s=128x96:r=10,noise=alls=40:allf=t "+
				"-f lavfi -i aevalsrc=sin(2*PI*(200+t)*t)/2:s=44100 -t %d -g 10 %s", seconds, format.options)
			if name == "open GOPs in MP4" {
				data = generateFile(t, "mp4", "-i %s -c copy -bsf:v h264_mp4toannexb", writeTemporaryFile(t, "open.mp4", data))
			}
			intact, title, size := probeTitle(t, data), newTestTitle(t, data), int64(len(data))
			gaps := []source.Range{{Start: size * 45 / 100, End: size / 2}, {Start: size * 80 / 100, End: size * 85 / 100}}
			file := gappedFile{title.file, gaps}
			var err error
			title.Probe, err = title.encoder.Probe(t.Context(), segment.TitleRef{}, file)
			require.NoError(t, err)
			require.InDelta(t, intact.Manifest.Duration, title.Manifest.Duration, float64(maxDurationChange))
			for _, track := range []segment.Track{segment.Track360p, firstAudioTrack} {
				for index, isPlayable := range map[uint32]bool{19: false, 23: true, 33: false, 38: true} {
					actual, job := title.Manifest.FindTrack(track).InitSegment, title.newJob(track, index, index+1)
					job.File = file
					err := title.encoder.Encode(t.Context(), job, func(_ uint32, data []byte) error {
						actual = slices.Concat(actual, data)
						return nil
					})
					if !isPlayable {
						require.Equal(t, problem.SourceDamaged, problem.GetCode(err), "segment %d of %s: %v", index, track, err)
						continue
					}
					require.NoError(t, err)
					if expected := intact.encodeWithInit(t, track, index); track == segment.Track360p {
						require.True(t, bytes.Equal(expected, actual), "video segment %d differs from that of the intact source", index)
					} else {
						require.InDeltaSlice(t, decodeSamples(t, expected), decodeSamples(t, actual), 0.02, "audio segment %d", index)
					}
				}
			}
		})
	}
}
