package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func createBenchmarkClip(t *testing.T, path string) {
	t.Helper()
	runProgram(t, "ffmpeg", append(strings.Fields("-v error -f lavfi -i testsrc2=s=160x96:r=25:d=8 -f lavfi -i sine=r=48000:d=8 "+
		"-c:v libx264 -g 100 -c:a aac"), path)...)
}

func TestPeakMovesTheViewersOfACutZoneAndAuditsTheirSegments(t *testing.T) {
	t.Parallel()
	archiveDirectory := t.TempDir()
	for index := range 7 {
		createBenchmarkClip(t, fmt.Sprintf("%s/clip-title-%02d.mp4", archiveDirectory, index))
	}
	output := runProgram(t, benchPath, append(strings.Fields("peak --viewers 30 --encode-viewers 1 --title-duration 384s "+
		"--audit-count 50 --failover client --cores worker=3,gateway=4,store=8,tools=4 "+
		"--phases arrivals=5,steady=0,storm=5,paused=0,resumed=0,killed=0,restarted=0,cut=10,returned=0,normal=0"),
		archiveDirectory, t.TempDir()+"/run")...)
	require.Regexp(t, `\nstorm +storm +[1-9]`, output)
	require.Regexp(t, `move_s {count [1-9]`, output)
	require.Contains(t, output, "failover client, slow_nodes [gateway-1 store-2], missing_machines []")
	require.Contains(t, output, "audited_count 50, violation_count 0,")
}

func TestOriginalsBenchmarkPlaysCopiedIndexes(t *testing.T) {
	t.Parallel()
	clipPath := t.TempDir() + "/clip.mp4"
	createBenchmarkClip(t, clipPath)
	output := runProgram(t, benchPath, append(strings.Fields("originals --viewers 4 --seconds 3 --arrive-within 1s "+
		"--title-duration 64s --cores worker=1 --secure --clip"), clipPath)...)
	require.Regexp(t, `worker_and_gateway_cpu_ms_per_mb [1-9]`, output)
	require.Regexp(t, `read_ratio [0-9]*\.?0*[1-9]`, output)
	require.Contains(t, output, "violation_count 0\n")
}
