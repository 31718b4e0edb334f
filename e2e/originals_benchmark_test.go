package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOriginalsBenchmarkPlaysCopiedIndexes(t *testing.T) {
	t.Parallel()
	clipPath := t.TempDir() + "/clip.mp4"
	runProgram(t, "ffmpeg", append(strings.Fields("-v error -f lavfi -i testsrc2=s=160x96:r=25:d=8 -f lavfi -i sine=r=48000:d=8 "+
		"-c:v libx264 -g 100 -c:a aac"), clipPath)...)
	output := runProgram(t, benchPath, append(strings.Fields("originals --viewers 4 --seconds 3 --arrive-within 1s "+
		"--title-duration 64s --cores worker=1 --secure --clip"), clipPath)...)
	require.Regexp(t, `worker_and_gateway_cpu_ms_per_mb [1-9]`, output)
	require.Regexp(t, `read_ratio [0-9]*\.?0*[1-9]`, output)
	require.Contains(t, output, "violation_count 0\n")
}
