package ffmpeg

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/media/container/bundle"
)

func TestInterleavedTracksShareTheirBundles(t *testing.T) {
	t.Parallel()
	const seconds, samplesPerSecond, videoPageCount = 300, 60 + 16000/1024, 3
	title := probeWithCopies(t, newTestTitle(t, generateFile(t, "mp4", "-f lavfi -i testsrc2=s=32x32:r=60,noise=alls=60:allf=t "+
		"-f lavfi -i anoisesrc=r=16000:seed=1 -t %d -preset ultrafast -aac_coder fast", seconds)))
	bundles, _ := bundle.Pack(title.IndexPages)
	require.Len(t, bundles, 1+videoPageCount)
	require.Less(t, 8*len(bytes.Join(bundles, nil)), 10*seconds*samplesPerSecond, "bits")
}
