package ffmpeg

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

func TestOpenGOPsPlayPastAMissingChunkOnlyWithoutAJoin(t *testing.T) {
	t.Parallel()
	const options = "-f lavfi -i testsrc2=s=128x96:r=10:d=%d -c:v libx264 -preset superfast -g 10 -sc_threshold 0 -b_strategy 0 " +
		"-x264-params open-gop=1:filler=1:bitrate=%d:vbv-maxrate=%[2]d:vbv-bufsize=500:cqm=%s"
	for name, bitrate := range map[string]int{"probe": 600, "audit": 1500} {
		for _, matrices := range [][]string{{"flat"}, {"flat", "jvt"}} {
			t.Run(fmt.Sprint(name, matrices), func(t *testing.T) {
				t.Parallel()
				var list bytes.Buffer
				for _, matrix := range matrices {
					part := generateFile(t, "mp4", options, 80/len(matrices), bitrate, matrix)
					fmt.Fprintln(&list, "file", writeTemporaryFile(t, "part.mp4", part))
				}
				listPath := writeTemporaryFile(t, "list.txt", list.Bytes())
				title := newTestTitle(t, generateFile(t, "mp4", "-f concat -safe 0 -i %s -c copy", listPath))
				title.file.isEncrypted, title.file.faultMargin = true, 300<<10
				title.file.fault.Store(new(problem.Errorf(problem.SourceDamaged, "chunk 1 is missing")))
				_, _, err := probeWithCopies(t, title).buildAuditedSegment(t, segment.Track360p, 3)
				require.NoError(t, err)
				require.True(t, title.IsIncomplete)
				if _, _, err = title.buildAuditedSegment(t, segment.Track360p, 35); len(matrices) == 1 {
					require.NoError(t, err)
				} else {
					require.Equal(t, problem.SourceDamaged, problem.GetCode(err), err)
				}
			})
		}
	}
}
