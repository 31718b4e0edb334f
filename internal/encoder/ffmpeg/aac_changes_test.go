package ffmpeg

import (
	"fmt"
	"testing"
)

func TestAACPlaysAfterAChangeThatItsConfigurationOmits(t *testing.T) {
	t.Parallel()
	const surround = "-af pan=5.1|c0=c0|c1=c0|c2=c0|c3=c0|c4=c0|c5=c0 -ar "
	for _, testCase := range []struct{ extension, format, changedFormat string }{
		{"flv", surround + "48000", "-ac 2 -ar 48000"},
		{"flv", "-ac 1 -ar 44100", "-ac 2 -ar 44100"},
		{"flv", "-ac 2 -ar 44100", "-ac 2 -ar 48000"},
		{"mkv", surround + "48000", surround + "32000"},
		{"mkv", "-ac 2 -ar 48000", "-ac 2 -ar 44100"},
		{"mkv", "-ac 2 -ar 44100", "-ac 1 -ar 48000"},
		{"mp4", "-ac 2 -ar 48000", "-ac 2 -ar 44100"},
		{"mp4", "-ac 2 -ar 32000", "-ac 2 -ar 48000"},
		{"mp4", "-ac 1 -ar 48000", "-ac 1 -ar 24000"},
	} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			t.Parallel()
			generatePart := func(start, seconds int, format string) []byte {
				return recordingPart{start, seconds, "-vn -c:a aac " + format}.generateSource(t, "ts")
			}
			stream := concatenateParts(t, "ts",
				generatePart(0, 5, testCase.format), generatePart(5, 6, testCase.changedFormat), generatePart(11, 4, testCase.format))
			data := generateFile(t, testCase.extension, "-i %s -c copy", writeTemporaryFile(t, "stream.ts", stream))
			probeTitle(t, data).checkTones(t, 5, 11)
		})
	}
}

func TestAACAtAnotherSampleRateIsNotCopied(t *testing.T) {
	t.Parallel()
	generatePart := func(start, seconds, sampleRate int) []byte {
		return recordingPart{start, seconds, fmt.Sprint(h264Options, "-g 50 -c:a aac -ar ", sampleRate)}.generateSource(t, "ts")
	}
	// Segments 2 and 5 have so few frames at 44.1 kHz that their timestamps could pass for lost frames.
	stream := concatenateParts(t, "ts", generatePart(0, 5, 48000), generatePart(5, 5, 44100))
	probePaddedMatroska(t, stream, "").requireRefusedAudio(t, 2, 3, 4, 5)
}
