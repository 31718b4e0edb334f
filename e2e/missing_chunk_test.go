package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/knownbug"
)

// startClusterWithMissingChunk serves film.playhead, 60 s of MPEG-TS that lack a chunk which ends at about 33 s.
// It returns the URL of the gateway, and a function that requests a video segment.
func startClusterWithMissingChunk(t *testing.T, otherInputs ...string) (gatewayURL string, fetchSegment func(index int) error) {
	archive := sampleArchive{directory: t.TempDir(), identityFile: filepath.Join(t.TempDir(), "source.key")}
	film := filepath.Join(t.TempDir(), "film.ts")
	runProgram(t, "ffmpeg", append(otherInputs, "-v", "error", "-f", "lavfi",
		"-i", "testsrc2=size=160x90:rate=25:duration=60,noise=alls=60:allf=t",
		"-c:v", "libx264", "-preset", "ultrafast", "-g", "50", "-b:v", "700k", film)...)
	runProgram(t, playheadPath, "keygen", archive.identityFile)
	runProgram(t, playheadPath, "seal", "--identity", archive.identityFile, "--chunk-size", "1MiB",
		film, archive.getPath("film.playhead"))
	chunks, err := filepath.Glob(archive.getPath("film/*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(chunks[2]))
	gateway := &client.Client{BaseURL: startCluster(t, archive.getUpArguments()...).Gateways[0]}
	fetchSegment = func(index int) error {
		title, err := gateway.GetTitle(t.Context(), "film.playhead")
		require.NoError(t, err)
		_, err = gateway.GetSegment(t.Context(), client.SegmentRequest{URL: title.Renditions[0].FormatSegmentURL(index)})
		return err
	}
	require.NoError(t, fetchSegment(0))
	return gateway.BaseURL, fetchSegment
}

func TestIndexedTransportStreamPlaysPastAMissingChunk(t *testing.T) {
	t.Parallel()
	gatewayURL, fetchSegment := startClusterWithMissingChunk(t)
	require.Contains(t, runFailingProgram(t, "index", "--gateway", gatewayURL, "film.playhead"), "1 damaged")
	require.NoError(t, fetchSegment(27))
	requireProblemCode(t, "source_damaged", fetchSegment(14))
}

func TestTransportStreamWithLateAudioPlaysPastAMissingChunk(t *testing.T) {
	t.Parallel()
	gatewayURL, fetchSegment := startClusterWithMissingChunk(t, "-itsoffset", "50", "-f", "lavfi", "-i", "sine=d=5")
	require.Contains(t, runFailingProgram(t, "index", "--gateway", gatewayURL, "film.playhead"), "1 damaged")
	knownbug.Expect(t, fetchSegment(27))
}

func TestUnindexedTransportStreamPlaysPastAMissingChunk(t *testing.T) {
	t.Parallel()
	_, fetchSegment := startClusterWithMissingChunk(t)
	knownbug.Expect(t, fetchSegment(27))
}
