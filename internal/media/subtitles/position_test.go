package subtitles

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const positionedScript = "[Script Info]\nPlayResX: 1920\nPlayResY: 1080\n\n[V4+ Styles]\nFormat: Name, Fontsize, Alignment\n" +
	"Style: Default,20,2\nStyle: Sign,20,7\n\n[Events]\nFormat: Layer, Start, End, Style, Name, Effect, Text\n"

func TestEventsKeepTheirPositions(t *testing.T) {
	layout := ParseLayout("ass", []byte(positionedScript), 0)
	for event, expected := range map[[2]string]string{
		{"Default", `a`}: "", {"Unknown", `{\an8}a`}: "line:0", {"*sign", `a`}: "line:0 align:left", {"Sign", `{\an2}a{\an8}`}: "",
		{"Default", `{\b1\a11}a`}: "line:50%,center align:right", {"Default", `{\alpha8}a \an8`}: "",
		{"Default", `{\pos(480,540)}a`}:                          "line:50.0%,end position:25.0%",
		{"Sign", `{\move(1920,108,0,0)}ticker`}:                  "line:10.0% position:88.0% align:left",
		{"Default", `{\pos(0,540)}a\N{\i1}EXIT sign`}:            "line:50.0%,end position:10.0%",
		{"Default", `{\an9\pos(0,540)}出口`}:                       "line:50.0% position:8.0% align:right",
		{"Default", `{\pos(480,540)}` + strings.Repeat("a", 51)}: "",
		{"Sign", `{\move(192,108,0,0)}a`}:                        "line:10.0% position:10.0% align:left",
		{"Default", `{\an8\pos(-5,99999)}a`}:                     "line:0",
		{"Default", `{\an99999999999999999999999}a`}:             "",
	} {
		cues, err := ParseFile(positionedScript + "Dialogue: 0,0:00:01.00,0:00:02.00," + event[0] + ",,Banner," + event[1] + "\n")
		require.NoError(t, err)
		require.Equal(t, expected, cues[0].Settings, event)
		require.Equal(t, expected, layout.ReadSettings("ass", []byte("0,0,"+event[0]+",,0,0,0,,"+event[1]), nil), event)
	}
}

func TestOnlyValidWebVTTSettingsAreKept(t *testing.T) {
	for settings, expected := range map[string]string{
		"vertical:rl line:-2,end position:10%,line-left size:35.5% align:start": "",
		"line:0 region:top line:101% x <b> --> align:left<script> size: line:1": "line:1",
	} {
		if expected == "" {
			expected = settings
		}
		cues, err := ParseFile("WEBVTT\n\n00:01.000 --> 00:02.000 " + settings + "\na\n")
		require.NoError(t, err)
		require.Equal(t, "00:00:01.000 --> 00:00:02.000 "+expected+"\na\n\n", string(cues[0].AppendTo(nil)))
		require.Equal(t, expected, Layout{}.ReadSettings("webvtt", []byte("id\n"+settings+"\na"), nil))
	}
}

func TestTimedTextHasPositionsOnlyIfItsTrackCoversThePicture(t *testing.T) {
	const topSample = "\x00\x01a\x00\x00\x00\x10tbox\x00\x00\x00\x00\x00\x1e\x01\x00"
	for _, test := range []struct {
		flags, justification, bottom byte
		sample, expected             string
	}{
		{0x20, 0xff, 200, topSample, "line:15.0%,end"}, {0x20, 0xff, 200, topSample[:3], ""},
		{0, 0, 200, topSample[:3], "line:0.0%"}, {0, 0, 30, topSample, ""}, {0, 0xff, 0, "\x00\x07{\\an8}a", "line:0"},
	} {
		entry := make([]byte, 38)
		entry[8], entry[13], entry[23] = test.flags, test.justification, test.bottom
		require.Equal(t, test.expected, ParseLayout("mov_text", entry, 200).ReadSettings("mov_text", []byte(test.sample), nil), test)
	}
}
