package ffmpeg

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

func TestSeekInIntraRefreshReadsOnlyNearbyPackets(t *testing.T) {
	t.Parallel()
	for extension, options := range map[string]string{"mp4": "-bf 0", "mkv": "-bf 3"} {
		title := probeTitle(t, generateFile(t, extension, "-f lavfi -i color=s=%dx2:d=8 -vf format=gray,"+
			"geq='255*not(Y)*mod(floor(N/pow(2,X)),2)',scale=160:96:flags=neighbor,setsar=1,format=yuv420p,loop=9:200,setpts=N/25/TB "+
			"-c:v libx264 -preset veryfast -intra-refresh 1 -g 25 -sc_threshold 0 -b:v 2M -maxrate 2M -bufsize 1M -nal-hrd cbr %s",
			barCount, options))
		for _, index := range []int{21, 39} {
			title.file.readBytes.Store(0)
			numbers := decodeFrameNumbers(t, title.encodeWithInit(t, segment.Track360p, uint32(index)))
			require.Equal(t, listNumbers(index%4*50, index%4*50+50), numbers)
			require.Less(t, title.file.readBytes.Load(), title.file.Size()/3)
		}
	}
}

func TestSeekInIntraRefreshOfAnUnknownEncoderReadsOnlyNearbyPackets(t *testing.T) {
	t.Parallel()
	data := generateFile(t, "mp4", "-f lavfi -i testsrc2=s=160x96:d=40 -c:v libx264 -preset ultrafast -intra-refresh 1 -g 25")
	title := probeTitle(t, bytes.Replace(data, []byte("intra_refresh=1"), []byte("intra_refresh=?"), 1))
	title.file.readBytes.Store(0)
	title.encodeWithInit(t, segment.Track360p, 2)
	readBytes := title.file.readBytes.Load()
	expectSymptom(t, readBytes > title.file.Size(), "the seek reads %d bytes of a source of %d", readBytes, title.file.Size())
}
