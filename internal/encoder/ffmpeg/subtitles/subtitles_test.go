package subtitles

import (
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
)

// equivalentFiles hold the same two cues.
var equivalentFiles = []string{
	"\n\n2\n01:00:02,000 --> 01:00:03,000\n1 < 2\n \n\n1\n00:00:01,500 --> 00:00:02,000\n{\\an8}<I>été</I>\n<font size=1>b</font>",
	"WEBVTT\n\nNOTE text\n\nid\n00:01.500 --> 00:02.000 line:0\n<v Anna><i>été</i>\nb\n\n1:00:02.000 --> 1:00:03.000\n1 &lt; 2\n",
	"[Events]\nDialogue: 0,0:00:01.50,0:00:02.00,Default,,0,0,0,,{\\i1}été{\\i0}\\N{\\pos(1,2)}b{\\p1}m 0 0 l 1 1\n" +
		"Dialogue: 0,1:00:02.00,1:00:03.00,Default,,0,0,0,,1 < 2\n",
}

func TestParseFileAcceptsEveryFormatEncodingAndLineEnd(t *testing.T) {
	expected := []Cue{
		{1500 * time.Millisecond, 2 * time.Second, "<i>été</i>\nb"},
		{time.Hour + 2*time.Second, time.Hour + 3*time.Second, "1 &lt; 2"},
	}
	for _, file := range equivalentFiles {
		for _, characterSet := range []encoding.Encoding{
			unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), charmap.Windows1252,
		} {
			for _, lineEnd := range []string{"\n", "\r\n", "\r"} {
				data, err := characterSet.NewEncoder().Bytes([]byte(strings.ReplaceAll(file, "\n", lineEnd)))
				require.NoError(t, err)
				require.Equal(t, expected, ParseFile(data), "%q", data)
			}
		}
	}
}

func FuzzTextStaysText(f *testing.F) {
	for _, file := range append(equivalentFiles, "0:1 --> 0:2\n<script>a --> b&#13;&#10;&#10;&lt;img>", "\x00\x09text") {
		f.Add([]byte(file))
	}
	tagRemover := strings.NewReplacer("<b>", "b", "</b>", "b", "<i>", "i", "</i>", "i", "<u>", "u", "</u>", "u")
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, cue := range append(ParseFile(data), Cue{Text: DecodePacket("mov_text", data)}, Cue{Text: DecodePacket("ass", data)}) {
			require.True(t, utf8.ValidString(cue.Text))
			require.NotRegexp(t, "[<>\r]|\n\n", tagRemover.Replace(cue.Text))
		}
	})
}
