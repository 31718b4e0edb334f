package ffmpeg

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mp4"
	"github.com/dimora/playhead/internal/segment"
)

func TestPCMInQuickTimeIsReadWithoutItsVideoAndEqualsTheResultOfASeek(t *testing.T) {
	t.Parallel()
	const input = "-f lavfi -i color=s=320x180:r=25:d=7,noise=alls=60:allf=t " +
		"%s -f lavfi -i anoisesrc=d=6.5:seed=1:r=48000 -c:v prores %s"
	for name, test := range map[string]struct {
		audioInputOptions, options string
		isIndexed                  bool
	}{
		"16 bits":                 {"", "-ac 2 -c:a pcm_s16le", true},
		"24 bits at 96 kHz":       {"", "-ac 6 -ar 96000 -c:a pcm_s24be", true},
		"floats at 44.1 kHz":      {"", "-ar 44100 -c:a pcm_f32le -use_editlist 0", true},
		"audio that starts late":  {"-itsoffset 0.37", "-c:a pcm_s16be", true},
		"an edit that cuts audio": {"", "-c:a pcm_s16le", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := generateFile(t, "mov", input, test.audioInputOptions, test.options)
			if mediaTimeOffset := bytes.LastIndex(file, []byte("elst")) + 16; !test.isIndexed {
				binary.BigEndian.PutUint32(file[mediaTimeOffset:], 20_000)
			}
			title := probeTitle(t, file)
			data, err := reader.DecodeTitleData(title.Manifest)
			require.NoError(t, err)
			require.Equal(t, test.isIndexed, data.PCM.HasStream(1))
			title.file.readBytes.Store(0)
			track := segment.NewTrack(segment.KindAudio, 0)
			indexed := title.encodeTrack(t, track, 1)
			require.True(t, !test.isIndexed || title.file.readBytes.Load() < 2*title.file.Size())
			require.Empty(t, title.warnings.String())

			data.PCM = nil // This is the manifest of an earlier release.
			title.Manifest.EncoderData, err = json.Marshal(data)
			require.NoError(t, err)
			require.Equal(t, title.encodeTrack(t, track, 1), indexed)
		})
	}
}

func TestOnlyProResIsDescribedWithSliceThreads(t *testing.T) {
	t.Parallel()
	for options, expected := range map[string]bool{
		"-c:v prores -flags +ildct": true, "-c:v libx264": false, "-map 0 -map 0 -c:v:0 prores -c:v:1 libx264": false,
	} {
		data := generateFile(t, "mov", "-f lavfi -i testsrc2=s=160x96:d=0.4 %s", options)
		source := io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
		tables, err := mp4.ReadTables(container.NewReader(source), nil)
		require.NoError(t, err)
		require.Equal(t, expected, tables.HasOnlyProResVideo(), options)
	}
}
