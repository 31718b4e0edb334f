package audioframes

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"

	"github.com/Eyevinn/mp4ff/aac"
	"github.com/stretchr/testify/require"
)

// encodeFrames returns raw AAC frames of bursts of noise and tones, which need every codebook and short windows.
func encodeFrames(t testing.TB, sampleRate int64, options string) (frames [][]byte) {
	const signal = `aevalsrc=0.4*sin(3000*t*t)+(random(0)-0.5)*lt(mod(t\,0.3)\,0.05)|0.3*sin(3000*t*t)+0.02*random(1):d=1.5`
	arguments := fmt.Sprintf("-v error -f lavfi -i %s:s=%d %s -f adts -", signal, sampleRate, options)
	data, err := exec.Command("ffmpeg", strings.Fields(arguments)...).Output()
	require.NoError(t, err)
	for len(data) > 0 {
		header, _, err := aac.DecodeADTSHeader(bytes.NewReader(data))
		require.NoError(t, err)
		data = data[header.HeaderLength:]
		frames, data = append(frames, data[:header.PayloadLength]), data[header.PayloadLength:]
	}
	return frames
}

func TestEveryFrameStatesItsLayout(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		sampleRate                  int64
		options                     string
		configuration, channelCount int
	}{
		{48000, "-b:a 400k", 2, 2}, {44100, "-b:a 32k -aac_is 1 -aac_pns 1", 2, 2}, {32000, "-ac 1 -b:a 150k", 1, 1},
		{96000, "-b:a 500k -cutoff 48000", 2, 2}, {64000, "-cutoff 32000", 2, 2}, {8000, "-ac 1", 1, 1},
		{24000, "-channel_layout 3.0", 3, 3}, {22050, "-channel_layout 4.0", 4, 4}, {16000, "-channel_layout 5.0", 5, 5},
		{48000, "-channel_layout 5.1 -b:a 64k", 6, 6}, {11025, "-channel_layout 7.1", 7, 8}, {48000, "-channel_layout quad", 0, 4},
	} {
		frames := encodeFrames(t, testCase.sampleRate, testCase.options)
		if testCase.configuration > 0 {
			frames = append(frames, BuildSilentFrame(byte(testCase.configuration)))
		}
		for index, frame := range frames {
			layout := ParseLayout(frame, testCase.sampleRate)
			require.EqualValues(t, testCase.configuration, layout.FindChannelConfiguration(), "%v, frame %d", testCase, index)
			require.Equal(t, testCase.channelCount, layout.CountChannels(), "%v, frame %d", testCase, index)
			require.Empty(t, ParseLayout(frame[:len(frame)-1], testCase.sampleRate), "%v, frame %d", testCase, index)
		}
	}
}

func TestLayoutFollowsDataElements(t *testing.T) {
	for _, prefix := range []string{"\x81\x01\xff", "\x81\xff\x01" + strings.Repeat("\xff", 256), ""} {
		require.EqualValues(t, 2, ParseLayout(append([]byte(prefix), BuildSilentFrame(2)...), 48000).FindChannelConfiguration())
	}
	require.Empty(t, ParseLayout(make([]byte, 300), 48000))
}

func TestRunsEndWhereSingleCodewordsDo(t *testing.T) {
	data, random := make([]byte, 64), rand.NewChaCha8([32]byte{})
	for number, book := range append([]*codebook{scaleFactorCodebook}, spectrumCodebooks[1:]...) {
		for range 500 {
			_, _ = random.Read(data)
			for count, expected := 0, 0; expected <= 8*len(data); count, expected = count+1, book.skipCodeword(data, expected) {
				parser := frameParser{data: data}
				if parser.skipCodewords(book, count); parser.position != expected {
					require.Equal(t, expected, parser.position, "codebook %d, %d codewords of %x", number, count, data)
				}
			}
		}
	}
}

func FuzzParseLayout(f *testing.F) {
	f.Add([]byte("\xde\x02\x00Lavc"))
	f.Add(BuildSilentFrame(6))
	f.Add(encodeFrames(f, 48000, "")[5])
	f.Fuzz(func(t *testing.T, frame []byte) {
		layout := ParseLayout(frame, 48000)
		require.LessOrEqual(t, len(layout), maxElementCount)
		require.True(t, bytes.HasSuffix(layout.BuildADTSFrame(frame, 48000), frame))
	})
}

func BenchmarkParseLayout(b *testing.B) {
	frames := encodeFrames(b, 48000, "-b:a 128k")
	b.SetBytes(int64(len(bytes.Join(frames, nil))))
	for b.Loop() {
		for _, frame := range frames {
			ParseLayout(frame, 48000)
		}
	}
}
