package subtitles

import (
	"bytes"
	"fmt"
	"html"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"

	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/segment"
)

// equivalentFiles hold the same two cues.
var equivalentFiles = []string{
	"\n\n2\n01:00:02,000 --> 01:00:03,000\n1 < 2\n \n\n1\n00:00:01,500 --> 00:00:02,000\n{\\an8}<I>été</I>\n<font size=1>b</font>",
	"0:00:01.5-->00:02 X1:1\n \n<i>été</i>\n\nb\n\n\n1:00:02 --> 1:00:03\n1 < 2\n\n\n",
	"WEBVTT\n\nNOTE text\n\nid\n00:01.500 --> 00:02.000 line:0\n<v Anna><i>été</i>\nb\n\n1:00:02.000 --> 1:00:03.000\n1 &lt; 2\n",
	"WEBVTT\nKind: captions\n\nSTYLE\n::cue {}\n\n00:01.500 --> 00:02.000 region:absent\n \n<i>été</i>\n<00:01.700><c>b</c>\n \n" +
		"2\n1:00:02,000 --> 1:00:03,000\n1 &lt; 2\n\nNOTE end\n",
	"[Events]\nFormat: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text\n" +
		"Dialogue: 0,0:00:01.50,0:00:02.00,Default,,0,0,0,,{\\i1}été{\\i0}\\N{\\pos(1,2)}b{\\p1}m 0 0 l 1 1\n" +
		"Dialogue: 0,1:00:02.00,1:00:03.00,Default,,,,2.5,,1 < 2\n",
	"[Script Info]\nPlayResX: none\n\n[Events]\nFormat: End, Start, Text\nComment: 0:00:09.00,0:00:08.00,note\n" +
		"Dialogue: 0:00:02.00,0:00:01.50,{\\i1}été{\\i0}\\Nb\nDialogue: 1:00:03.00,1:00:02.00,1 < 2\n",
}

func encodeText(t *testing.T, text string, characterSet encoding.Encoding) []byte {
	data, err := characterSet.NewEncoder().Bytes([]byte(text))
	require.NoError(t, err)
	return data
}

func TestParseFileAcceptsEveryFormatEncodingAndLineEnd(t *testing.T) {
	expected := []Cue{
		{1500 * time.Millisecond, 2 * time.Second, "<i>été</i>\nb"},
		{time.Hour + 2*time.Second, time.Hour + 3*time.Second, "1 &lt; 2"},
	}
	for _, file := range equivalentFiles {
		for suffix, characterSet := range map[string]encoding.Encoding{
			".srt": unicode.UTF8, ".vtt": unicode.UTF8BOM, ".ass": unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
			".cp1252.srt": charmap.Windows1252, ".utf-16le.srt": unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM),
		} {
			for _, lineEnd := range []string{"\n", "\r\n", "\r"} {
				text, err := DecodeFile(encodeText(t, strings.ReplaceAll(file, "\n", lineEnd), characterSet), ParseTags(suffix))
				require.NoError(t, err)
				cues, err := ParseFile(text)
				require.NoError(t, err)
				require.Equal(t, expected, cues, "%q", text)
			}
		}
	}
}

func formatCues(text string, count int) (file string) {
	for number := range count {
		file += fmt.Sprintf("%d\n00:00:%02[1]d,000 --> 00:00:%02[1]d,900\n%s\n\n", number+1, text)
	}
	return file
}

func TestCueTextIsKept(t *testing.T) {
	for text, expected := range map[string]string{
		"<i>a</i> <b>b</b>": "<i>a</i> <b>b</b>", "if a<b then <John>": "if a&lt;b then &lt;John&gt;", "A --> B": "A --&gt; B",
		`C:\new {x}`: `C:\new {x}`, "42": "42", `{\i1}a{\i0} {\b1}b`: "a b", "&amp;lt;": "&amp;lt;",
		"<i.foreign>a</i> <B.loud.x>b</B> <u.>c</u >": "<i>a</i> <b>b</b> <u>c</u>", "a<b and c>d": "a&lt;b and c&gt;d",
		`<i class="x y">a</i><br/><em>b</em><BR><strong>c</strong>`:     "<i>a</i>\n<i>b</i>\n<b>c</b>",
		`<i.x note>H<sub>2</sub>O</i> <small><a href="u">b</a></small>`: "<i>H2O</i> b",
		"<v.loud\tAnna><lang\tit><span style='a'><s>a</s></span>":       "a",
	} {
		for _, header := range []string{"", "WEBVTT\n\n"} {
			cues, err := ParseFile(header + formatCues(text, 2))
			require.NoError(t, err)
			require.Equal(t, []string{expected, expected}, []string{cues[0].Text, cues[1].Text})
		}
	}
}

func TestSubRipKeepsTextThatResemblesMarkup(t *testing.T) {
	for _, text := range []string{
		"Assume x<c and y>2.", "If u<v holds, then t>0.", "So a<b. Then c>d.", `e^{\pi} and \frac{\alpha}{\sqrt2}`, "?a=1&copy=2&not=3",
	} {
		cues, err := ParseFile(formatCues(text, 1))
		require.NoError(t, err)
		require.Equal(t, text, html.UnescapeString(cues[0].Text))
		packetText, err := DecodePacket("subrip", []byte(text))
		require.NoError(t, err)
		require.Equal(t, cues[0].Text, packetText)
	}
	cues, err := ParseFile(formatCues("<v Anna><c.red>a</c>{\\pos(1,2)\\c&HFF&}{\\fnArial}{\\r}</v>", 1))
	require.NoError(t, err)
	require.Equal(t, "a", cues[0].Text)
}

func TestSubRipOverridesAreRemoved(t *testing.T) {
	for _, block := range []string{
		`{\rAlt}`, `{\ an8}`, `{\fad (1,2)}`, `{\fs 20}`, `{\fs+2}`, `{\blur.5}`, `{\cHFF00FF}`, `{\c#FF00FF}`, `{\fs}`, `{\pbo2}`,
		`{\r原文字幕}`, `{\r*Default}`, `{\bord\an8}`, `{\3c &HFF&}`, `{\c$00FFFF}`,
	} {
		cues, err := ParseFile(formatCues(block+`x_{\rho} {\rm d}{\ a} {\Rightarrow} {\chi}`, 1))
		require.NoError(t, err)
		require.Equal(t, `x_{\rho} {\rm d}{\ a} {\Rightarrow} {\chi}`, cues[0].Text)
	}
}

func TestFractionRoundedToOneSecondKeepsTheFile(t *testing.T) {
	cues, err := ParseFile("1\n00:00:01,1000 --> 00:00:03,1000\n1,1000\n")
	require.NoError(t, err)
	require.InDelta(t, 2*time.Second, cues[0].Start, float64(time.Millisecond))
	require.InDelta(t, 4*time.Second, cues[0].End, float64(time.Millisecond))
	require.Equal(t, "1,1000", cues[0].Text)
}

func TestCounterBeforeABlankLineIsNoText(t *testing.T) {
	for _, lineEnds := range []string{"\n\n", "\n \n\n\n"} {
		cues, err := ParseFile(strings.ReplaceAll(formatCues("Good morning.", 2)+formatCues("42", 2), "\n00:", lineEnds+"00:"))
		require.NoError(t, err)
		require.Len(t, cues, 4)
		for _, cue := range cues {
			require.Contains(t, []string{"Good morning.", "42"}, cue.Text)
		}
	}
}

func TestEventStylesFollowCombinedOverrides(t *testing.T) {
	for text, expected := range map[string]string{
		`{\i1\fs20}a{\fs10\i0}b`: "<i>a</i>b", `{\b1\u1}a{\r}b`: "<b><u>a</u></b>b", `{\b700}a{\b400\bord1\be1}b`: "<b>a</b>b",
		`{\iclip(1,2,3,4)\blur1}a`: "a",
	} {
		require.Equal(t, expected, convertEventText(text))
	}
}

func TestSyntaxErrorsNameTheCause(t *testing.T) {
	_, err := ParseFile(formatCues("a", 1) + "2\n00:00:O3,000 --> 00:00:04,000\nb\n")
	require.ErrorContains(t, err, "line 6")
	_, err = ParseFile("A transcript without times.")
	require.ErrorContains(t, err, "no SubRip")
}

func TestSyntaxErrorsQuoteNoText(t *testing.T) {
	const events = "[Events]\nFormat: Layer, Start, End, Text\nDialogue: "
	for _, file := range []string{
		"1\n00:secret --> 00:00:04,000\nb\n", "WEBVTT\n\n00:01.000 --> secret\nb\n", "WEBVTT\nX-TIMESTAMP-MAP=secret\n",
		"WEBVTT\n\nRegion: secret\n", events + "secret,0:00:01.00,0:00:02.00,b\n", events + "0,secret,0:00:02.00,b\n",
	} {
		_, err := ParseFile(file)
		require.Error(t, err, file)
		require.NotContains(t, err.Error(), "secret")
	}
	_, err := DecodePacket("wvtt", []byte("the secret"))
	require.NotContains(t, err.Error(), "secr")
}

func TestLegacyEncodingGivesTheRightTextOrAnError(t *testing.T) {
	for _, sample := range []struct {
		language, text string
		encoding       encoding.Encoding
	}{
		{"ru", "На прошлой лекции мы говорили о том, что такое энергия", charmap.Windows1251},
		{"ru", "На прошлой лекции мы говорили о том, что такое энергия", charmap.KOI8R},
		{"el", "Στο προηγούμενο μάθημα μιλήσαμε για την ενέργεια και το έργο", charmap.Windows1253},
		{"pl", "Na poprzednim wykładzie mówiliśmy o tym, że się nie zmienia", charmap.Windows1250},
		{"fr", "La dernière fois, nous avons parlé de l’énergie et de la chaleur", charmap.Windows1252},
		{"en", "That’s the end of the lecture, and it’s time for the questions", charmap.Windows1252},
		{"zh", "上一次课我们说的是能量，这是一个很重要的概念", simplifiedchinese.GBK},
	} {
		for _, language := range []string{"", sample.language} {
			for _, cueCount := range []int{1, 50} {
				expected := formatCues(sample.text, cueCount)
				actual, err := DecodeFile(encodeText(t, expected, sample.encoding), Tags{Language: language})
				if err != nil && cueCount == 1 {
					require.ErrorContains(t, err, "line 3 is not valid UTF-8")
					continue
				}
				require.NoError(t, err, sample.text)
				require.Equal(t, expected, actual)
			}
		}
	}
}

func TestInvalidByteInUTF8IsAnError(t *testing.T) {
	for _, cueCount := range []int{1, 50} {
		file := formatCues("Viele Grüße", 1) + formatCues("It\x92s", 1) + formatCues("the end of it", cueCount)
		_, err := DecodeFile([]byte(file), Tags{})
		require.ErrorContains(t, err, "line 7 is not valid UTF-8")
	}
}

func TestParseTags(t *testing.T) {
	hearingImpaired := segment.Roles{IsForHearingImpaired: true}
	for suffix, expected := range map[string]Tags{
		".srt":                 {},
		".default.de.srt":      {Language: "de", IsDefault: true},
		".ger.srt":             {Language: "de"},
		".Deutsch.srt":         {Language: "de"},
		".Greek.srt":           {Language: "el"},
		".sdh.en.srt":          {Language: "en", Roles: hearingImpaired},
		".en-sdh.srt":          {Language: "en", Roles: hearingImpaired},
		".English - SDH.srt":   {Language: "en", Roles: hearingImpaired},
		".eng[CC].srt":         {Language: "en", Roles: hearingImpaired},
		".hi.en.srt":           {Language: "en", Roles: hearingImpaired},
		".hi.srt":              {Language: "hi"},
		".forced.pt_br.srt":    {Language: "pt-BR", Roles: segment.Roles{IsForced: true}},
		".it-forced.srt":       {Language: "it", Roles: segment.Roles{IsForced: true}},
		".en.1.srt":            {Language: "en", Label: "1"},
		".2_English.srt":       {Language: "en", Label: "2"},
		".new.sub.zh-Hant.srt": {Language: "zh-Hant", Label: "new sub"},
		".ru.windows-1251.srt": {Language: "ru", Encoding: charmap.Windows1251},
	} {
		require.Equal(t, expected, ParseTags(suffix), suffix)
	}
}

func TestDecodePacketSkipsCueSettings(t *testing.T) {
	var sample bytes.Buffer
	cue := &mp4.VttcBox{}
	cue.AddChild(&mp4.SttgBox{Settings: "align:start"})
	cue.AddChild(&mp4.PaylBox{CueText: "a\nb"})
	require.NoError(t, cue.Encode(&sample))
	for codec, packet := range map[string]string{"wvtt": sample.String(), "webvtt": "id\nalign:start\na\nb"} {
		text, err := DecodePacket(codec, []byte(packet))
		require.NoError(t, err)
		require.Equal(t, "a\nb", text)
	}
}

func FuzzTextStaysText(f *testing.F) {
	for _, file := range append(equivalentFiles, "0:1 --> 0:2\n<script>a --> b&#13;&#10;&#10;&lt;img>", "\x00\x09text",
		"\x00\x00\x00\x11vttc\x00\x00\x00\x09payl<") {
		f.Add([]byte(file))
	}
	tagRemover := strings.NewReplacer("<b>", "b", "</b>", "b", "<i>", "i", "</i>", "i", "<u>", "u", "</u>", "u")
	f.Fuzz(func(t *testing.T, data []byte) {
		text, _ := DecodeFile(data, ParseTags(string(data)))
		cues, _ := ParseFile(text)
		for _, codec := range []string{"mov_text", "ass", "webvtt", "wvtt"} {
			text, _ := DecodePacket(codec, data)
			cues = append(cues, Cue{Text: text})
		}
		for _, cue := range cues {
			require.True(t, utf8.ValidString(cue.Text))
			require.NotRegexp(t, "[<>\r]|\n\n", tagRemover.Replace(cue.Text))
		}
	})
}

func TestUnambiguousEncodingsAreDetected(t *testing.T) {
	for _, sample := range []struct {
		text     string
		encoding encoding.Encoding
		cueCount int
	}{
		{"Un café, s’il vous plaît", charmap.Windows1252, 1},
		{"Grüße aus München", charmap.Windows1252, 1},
		{"It’s “fine”…", charmap.Windows1252, 1},
		{"Dobar dan, danas ćemo učiti teoriju grafova i pronaći rješenje", charmap.Windows1250, 30},
		{"Labas rytas, šiandien mes mokomės grafų teorijos ir ačiū visiems", charmap.Windows1257, 30},
		{"こんにちは", japanese.ISO2022JP, 1},
		{"Hello мир", unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM), 1},
		{"Hello мир", unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM), 1},
		{"Hello мир", utf32.UTF32(utf32.LittleEndian, utf32.UseBOM), 1},
		{"Hello мир", utf32.UTF32(utf32.BigEndian, utf32.IgnoreBOM), 1},
	} {
		expected := formatCues(sample.text, sample.cueCount)
		actual, err := DecodeFile(encodeText(t, expected, sample.encoding), Tags{})
		require.NoError(t, err, sample.text)
		require.Equal(t, expected, actual)
	}
}

func TestUnknownCodePageIsAnError(t *testing.T) {
	for _, cueCount := range []int{1, 30} {
		text := formatCues("Buenos días, hoy estudiamos la teoría de los grafos en español", cueCount)
		_, err := DecodeFile(encodeText(t, text, charmap.CodePage850), Tags{Language: "es"})
		require.ErrorContains(t, err, "line 3 is not valid UTF-8")
	}
}

func TestRomanianWithFewLettersIsNotTakenForPortuguese(t *testing.T) {
	data := []byte(strings.Repeat("1\n00:00:01,000 --> 00:00:02,000\nBun\xE3 ziua.\n\n", 60))
	_, err := DecodeFile(data, Tags{})
	require.ErrorContains(t, err, "state its encoding")
	text, err := DecodeFile(data, Tags{Language: "ro"})
	require.NoError(t, err)
	require.Contains(t, text, "Bună")
}

func TestFrequentForeignNameDoesNotHideTheTaggedLanguage(t *testing.T) {
	expected := formatCues("Ampère midió también la atracción, en el año 1826", 50)
	actual, err := DecodeFile(encodeText(t, expected, charmap.Windows1252), Tags{Language: "es"})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestLegacyPacketEndsAtItsTerminator(t *testing.T) {
	text, err := DecodeLegacyPacket("subrip", []byte("été\x00\xff"), nil, "")
	require.NoError(t, err)
	require.Equal(t, "été", text)
}

func TestEscapedBracesOfAnEventAreText(t *testing.T) {
	for text, expected := range map[string]string{
		`the set \{1, 2, 3\} first`: "the set {1, 2, 3} first", `{\i1}\{a\}{\i0} \{{}b}`: "<i>{a}</i> {b}",
		`\{\i1\}a{note}`: `{\i1}a`, `\{a\Nb\}`: "{a\nb}", `a \{ b{\b1}c`: "a { b<b>c",
	} {
		cues, err := ParseFile("[Events]\nFormat: Start, End, Text\nDialogue: 0:00:01.00,0:00:02.00," + text)
		require.NoError(t, err)
		require.Equal(t, expected, cues[0].Text)
		packetText, err := DecodePacket("ass", []byte("0,0,Default,,0,0,0,,"+text))
		require.NoError(t, err)
		require.Equal(t, expected, packetText)
	}
}

func TestSubRipConvertsTheCodesOfSubStationAlpha(t *testing.T) {
	for text, expected := range map[string]string{
		"GOOD\n\\h\\h\\hEVERYONE": "GOOD\nEVERYONE", `{\an8}one\Ntwo`: "one\ntwo", `100\hkm`: "100\u00a0km", `\h\hat home`: "at home",
		`JOHN:\NHello`: "JOHN:\nHello", `Q:\NWhy?`: "Q:\nWhy?", `the set \{1, 2\}`: "the set {1, 2}",
		`C:\home\Notes`: `C:\home\Notes`, `\\host\home`: `\\host\home`, `E = \hbar w`: `E = \hbar w`, `x \in \N`: `x \in \N`,
		`CORP\hsmith`: `CORP\hsmith`, `acme\hans`: `acme\hans`,
		`the FBI\Nand me\Ntoo`: "the FBI\nand me\ntoo", `PUBLIC DOMAIN\NAND MORE`: "PUBLIC DOMAIN\nAND MORE", `my\NName`: "my\nName",
	} {
		cues, err := ParseFile(formatCues(text, 1))
		require.NoError(t, err)
		require.Equal(t, expected, cues[0].Text)
		packetText, err := DecodePacket("subrip", []byte(text))
		require.NoError(t, err)
		require.Equal(t, expected, packetText)
		cues, err = ParseFile("WEBVTT\n\n00:01.000 --> 00:02.000\n" + text)
		require.NoError(t, err)
		require.Equal(t, expected, cues[0].Text, "WebVTT")
	}
}

func TestOtherCuesDecideWhetherABackslashInANameIsText(t *testing.T) {
	for name, converted := range map[string]string{
		`type DOMAIN\Name`: "type DOMAIN\name", `Documents\Notes`: "Documents\notes",
		`ACME\Nina`: "ACME\nina", `lab7\NORA`: "lab7\nORA", `the FBI\Nand me`: "the FBI\nand me",
	} {
		for otherCue, expected := range map[string]string{"two\nlines": name, "two\nlines,\\Nor three": converted} {
			cues, err := ParseFile(formatCues(name, 1) + formatCues(otherCue, 1))
			require.NoError(t, err)
			require.Equal(t, expected, cues[0].Text)
		}
		isAccount := name != `Documents\Notes` && name != `lab7\NORA`
		for plainCueCount, expected := range map[int]string{5: converted, 50: name} {
			cues, err := ParseFile(formatCues(name, 1) + formatCues(`one\Ntwo`, 1) + formatCues("one line", plainCueCount))
			require.NoError(t, err)
			require.Equal(t, expected, cues[0].Text)
			// Without another code, only the form of an account differs.
			if cues, err = ParseFile(formatCues(name, 1) + formatCues("one line", plainCueCount)); isAccount {
				expected = name
			}
			require.NoError(t, err)
			require.Equal(t, expected, cues[0].Text)
		}
		packetText, err := DecodePacket("subrip", []byte("log in as\n"+name))
		require.NoError(t, err)
		require.Equal(t, "log in as\n"+name, packetText)
	}
}

func TestBackslashAfterAnUppercaseDomainIsText(t *testing.T) {
	for _, text := range []string{`ACME\Nina`, `log in as LAB7\Nora or CORP\Nick`} {
		packetText, err := DecodePacket("subrip", []byte(text))
		require.NoError(t, err)
		require.Equal(t, text, packetText)
		cues, err := ParseFile(formatCues(text, 3) + formatCues("one line", 3))
		require.NoError(t, err)
		require.Equal(t, text, cues[0].Text)
	}
}

// The cues have the forms of `one\Ntwo` and `ACME\Nina`, whose meanings are more common.
func TestBackslashBetweenWordsWithoutOtherEvidenceKeepsItsMeaning(t *testing.T) {
	var symptom error
	for text, expected := range map[string]string{`acme\Nina`: `acme\Nina`, `the FBI\Nand me`: "the FBI\nand me"} {
		actual, err := DecodePacket("subrip", []byte(text))
		if require.NoError(t, err); actual != expected {
			symptom = fmt.Errorf("the text is %q, expected %q", actual, expected)
		}
	}
	knownbug.Expect(t, symptom)
}

func TestIrregularTimingLineStartsACue(t *testing.T) {
	expected := []Cue{{time.Second, 1900 * time.Millisecond, "a"}, {5 * time.Second, 7 * time.Second, "b"}}
	for _, lines := range []string{
		"2\n00: 00: 05,000 --> 00: 00: 07,000", "\u200f2\n\u200f00:00:05,000 --> 00:00:07,000\u200e",
		"2\n00:00:05, 000 --> 00:00:07, 000",
		"2\n00:00:05,000 -> 00:00:07,000", "2\n00:00:05,000 - > 00:00:07,000", "2\n00:00:05,000 —> 00:00:07,000",
		"2\n00:00:05,000 --&gt; 00:00:07,000", "2\n00：00：05，000 --> 00：00：07，000", "2\n00:00:05،000\u00a0-->\u00a000:00:07،000",
		"2 00:00:05,000 --> 00:00:07,000", "2\n00.00.05,000 --> 00,00,07,000", "2\n00: 05 --> 00: 07 X1:1",
	} {
		for _, header := range []string{"", "WEBVTT\n\n"} {
			cues, err := ParseFile(header + formatCues("a", 1) + lines + "\nb\n")
			require.NoError(t, err, lines)
			require.Equal(t, expected, cues, lines)
		}
	}
}

func TestUnreadableTimingLineIsAnErrorAndNoText(t *testing.T) {
	for _, lines := range []string{
		"2\n00:00:05 000 --> 00:00:07 000", "2\n00:00:05,000", "2\n00:00:05,000 to 00:00:07,000",
		"2\n٠٠:٠٠:٠٥,٠٠٠ --> ٠٠:٠٠:٠٧,٠٠٠",
		"\n<i>00:00:05,000 --> 00:00:07,000</i>", "2\nOO:00:05,000 --> 00:00:07,000", "2\n00:00:05,000 --> 00: 00: 07,0O0",
	} {
		_, err := ParseFile(formatCues("a", 1) + lines + "\nb\n")
		require.ErrorContains(t, err, "line 6", lines)
	}
	for _, text := range []string{"10:00 - 11:00",
		"10:00 -> 11:00", "10.0.0.1 -> 10.0.0.2", "1, 2, 3, 4 - 5, 6, 7, 8", "1.5 --> 2.5"} {
		cues, err := ParseFile(formatCues(text, 1))
		require.NoError(t, err)
		require.Equal(t, text, html.UnescapeString(cues[0].Text))
	}
}
