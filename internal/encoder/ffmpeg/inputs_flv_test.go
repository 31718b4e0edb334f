package ffmpeg

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

func TestFLVPlaysPastAChunkThatWasLostAfterItsProbe(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{
		"H.264 and AAC":    "-c:v libx264 -preset veryfast -g 75 -c:a aac -aac_coder fast",
		"Sorenson and MP3": "-g 75 -q:v 3 -c:a libmp3lame",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, generateFile(t, "flv",
				"-f lavfi -i testsrc2=s=160x96:d=40 -f lavfi -i anoisesrc=r=44100:d=40:seed=1 %s", options))
			title.threadCount = 1
			size := title.file.Size()
			// The gaps cover about the seconds 10 to 12, and 24 to 26. The read-ahead of segment 8 can reach the second.
			file := gappedFile{title.file, []source.Range{
				{Start: size / 4, End: size * 3 / 10}, {Start: size * 6 / 10, End: size * 13 / 20},
			}}
			for _, track := range []segment.Track{segment.Track360p, firstAudioTrack} {
				for index, mustPlay := range map[uint32]bool{5: false, 6: false, 8: false, 12: false, 13: false, 18: true} {
					var actual [][]byte
					job := title.newJob(track, index, index+1)
					job.File = file
					err := title.encoder.Encode(t.Context(), job, func(_ uint32, data []byte) error {
						actual = append(actual, data)
						return nil
					})
					if err != nil && !mustPlay {
						require.ErrorContains(t, err, "is missing")
						continue
					}
					require.NoError(t, err, "segment %d of %s", index, track)
					expected, err := title.encodeRun(t, track, index, index+1)
					require.NoError(t, err)
					require.True(t, bytes.Equal(expected[0], actual[0]), "segment %d of %s differs from that of the intact source", index, track)
				}
			}
		})
	}
}
