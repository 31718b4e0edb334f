package ffmpeg

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
)

// sourceEdits return a changed copy of a file. A key is the letter of the damage, or in parentheses for an intact file.
var sourceEdits = map[string]func(data []byte) []byte{
	"(unchanged)": slices.Clone[[]byte],
	"(padded)":    func(data []byte) []byte { return slices.Concat(data, make([]byte, 4000)) },
	"(tagged)":    func(data []byte) []byte { return slices.Concat(data, []byte("TAG"), make([]byte, 125)) },
	"T":           func(data []byte) []byte { return slices.Clone(data[:len(data)*6/10|1]) },
	"E": func(data []byte) []byte {
		return slices.Concat(data[:len(data)*7/10], make([]byte, len(data)-len(data)*7/10))
	},
	"Z": func(data []byte) []byte { return overwriteMiddle(data, func(middle []byte) { clear(middle) }) },
	"R": func(data []byte) []byte {
		return overwriteMiddle(data, func(middle []byte) { _, _ = rand.NewChaCha8([32]byte{}).Read(middle) })
	},
}

func overwriteMiddle(data []byte, fill func(middle []byte)) []byte {
	data = slices.Clone(data)
	fill(data[len(data)*45/100 : len(data)*75/100])
	return data
}

func TestIndexPassAccountsForEveryByte(t *testing.T) {
	t.Parallel()
	const (
		video = "-f lavfi -i testsrc2=s=160x120:r=25:d=6,noise=alls=80:allf=t -b:v 2M -g 25 -preset ultrafast "
		audio = "-f lavfi -i anoisesrc=d=12:r=48000:seed=1 "
		both  = "-f lavfi -i anoisesrc=d=6:r=48000:seed=1 " + video
	)
	// The letters name the damage that the file can show: truncation, a zeroed end, and zeros or random bytes in the middle.
	for name, testCase := range map[string]struct{ options, letters string }{
		"film.mkv": {both + "-c:a mp2", "TEZR"}, "live.mkv": {both + "-c:a mp2 -live 1", "EZR"},
		"film.mp4": {both, "TEZ"}, "film.ts": {both, "EZR"}, "film.m2ts": {both + "-c:v libx264", "EZR"}, "film.mpg": {both, "EZR"},
		"film.avi": {both, "TEZR"}, "film.mxf": {both, "TEZR"}, "film.wmv": {both, "TEZR"},
		"film.flv": {both + "-c:v libx264 -c:a aac", "TEZR"}, "film.ogv": {both, "TEZR"},
		"film.rm":  {both + "-ar 44100 -c:v rv20 -s 160x128", "TEZR"},
		"film.nut": {both + "-c:a mp2", "EZ"}, "audio.avi": {audio, "TEZ"}, "audio.m4a": {audio + "-movflags faststart", "TEZ"},
		"audio.mp3": {audio + "-b:a 192k", "TEZ"}, "audio.aac": {audio + "-b:a 192k", "EZ"}, "audio.ac3": {audio, "EZ"},
		"audio.flac": {audio, "TEZ"}, "audio.opus": {audio, "TEZR"}, "audio.wma": {audio, "TEZR"}, "audio.wav": {audio, "T"},
		"rf64.wav": {audio + "-rf64 always", "T"}, "audio.w64": {audio, "T"}, "audio.aiff": {audio, "T"},
		"audio.caf": {audio, "T"}, "audio.au": {audio, "T"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			intact, title := generateFile(t, name, "%s", testCase.options), newTestTitle(t, nil)
			for key, edit := range sourceEdits {
				expected := encoder.IndexOK
				if strings.Contains(testCase.letters, key) {
					expected = encoder.IndexDamaged
				} else if key[0] != '(' {
					continue
				}
				title.file.data = edit(intact)
				result := title.runIndexPass(t.Context(), t, title.file)
				if name == "audio.w64" && result.Status == encoder.IndexUnsupported && len(title.file.data) > len(intact) {
					continue // ffmpeg takes the appended bytes for a chunk.
				}
				assert.Equal(t, expected, result.Status, "%s: %s", key, result.Detail)
				assert.Equal(t, expected == encoder.IndexDamaged, len(result.DamagedRanges) > 0, "%s: %s", key, result.Detail)
			}
		})
	}
}

func TestIndexPassTakesNoTagForDamage(t *testing.T) {
	t.Parallel()
	const audio, paddingBytes = "-f lavfi -i anoisesrc=d=20:seed=1", 64000
	mp3 := generateFile(t, "mp3", "%s -metadata_header_padding %d", audio, paddingBytes)
	flac := generateFile(t, "flac", "-i %s -c copy -t 1", writeTemporaryFile(t, "whole.flac", generateFile(t, "flac", audio)))
	apeHeader := append(binary.LittleEndian.AppendUint32([]byte("APETAGEX\xD0\x07\x00\x00"), paddingBytes+32), make([]byte, 16)...)
	apeFooter := slices.Clone(apeHeader)
	apeHeader[23], apeFooter[23] = 0xA0, 0x80
	apeTag := slices.Concat(apeHeader, make([]byte, paddingBytes), apeFooter)
	title := newTestTitle(t, nil)
	for name, data := range map[string][]byte{
		"joined MP3": slices.Concat(mp3, mp3), "MP3 with APE": slices.Concat(mp3, apeTag),
		"cut FLAC with APE": slices.Concat(flac, apeTag),
	} {
		title.file.data = data
		result := title.runIndexPass(t.Context(), t, title.file)
		assert.Equal(t, encoder.IndexOK, result.Status, "%s: %s", name, result.Detail)
	}
	title.file.data = slices.Concat(mp3, apeTag, mp3)
	clear(title.file.data[len(mp3)+len(apeTag)+paddingBytes:][:paddingBytes])
	require.Equal(t, encoder.IndexDamaged, title.runIndexPass(t.Context(), t, title.file).Status)
}

func TestIndexPassAcceptsHeadersWithoutATrueLength(t *testing.T) {
	t.Parallel()
	const audio, film = "-f lavfi -i anoisesrc=d=3:seed=1", "-f lavfi -i testsrc2=s=96x64:d=3 -f lavfi -i sine=d=3"
	flac := writeTemporaryFile(t, "whole.flac", generateFile(t, "flac", audio))
	files := map[string][]byte{
		"cut.flac":    generateFile(t, "flac", "-i %s -c copy -t 1", flac),
		"silence.wav": generateFile(t, "wav", "-f lavfi -i anullsrc=d=3"),
		"silence.nut": generateFile(t, "nut", "-f lavfi -i color=s=640x480:d=1,format=rgb24 -c:v rawvideo"),
	}
	for _, format := range []string{"wav", "caf", "au", "flac", "mp3", "ogg"} {
		files["piped "+format] = runFFmpeg(t, nil, "%s -f %s -", audio, format)
	}
	for _, format := range []string{"avi", "flv", "asf", "rm", "nut", "matroska"} {
		files["piped "+format] = runFFmpeg(t, nil, "%s -f %s -", film, format)
	}
	files["interrupted flv"] = files["piped flv"][:len(files["piped flv"])-100]
	files["joined ogg"] = slices.Concat(files["piped ogg"][:len(files["piped ogg"])-100], files["piped ogg"])
	files["joined flv"] = slices.Concat(generateFile(t, "flv", film), generateFile(t, "flv", film))
	title := newTestTitle(t, nil)
	for name, data := range files {
		title.file.data = data
		result := title.runIndexPass(t.Context(), t, title.file)
		assert.Equal(t, encoder.IndexOK, result.Status, "%s: %s", name, result.Detail)
	}
	title.file.data = generateFile(t, "avif", "-f lavfi -i color=s=64x64 -frames 1 -still-picture 1")
	require.NotEqual(t, encoder.IndexDamaged, title.runIndexPass(t.Context(), t, title.file).Status)
}
