package trace

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

const sampleText = `{"at_s": 0.25, "viewer": 17, "title": "synthetic-1234", "rendition": "720p", "position_s": 0, "rate": 1}
{"at_s": 9.0, "viewer": 17, "position_s": 612.4}
{"at_s": 11.0, "viewer": 17, "skip_s": -10}
{"at_s": 12.0, "viewer": 17, "rate": 0}
{"at_s": 14.0, "viewer": 17, "rendition": "360p"}
{"at_s": 30.0, "viewer": 17, "end": "close"}
`

func TestReadConvertsEveryKindOfLine(t *testing.T) {
	title := &Title{ID: "synthetic-1234", IsSynthetic: true, Number: 1234, Duration: (1200 + 1234*7919%9601) * time.Second}
	expected := &Trace{Titles: []*Title{title}, ViewerIDs: []int64{17}, Duration: 30 * time.Second, Events: []Event{
		{At: 250 * time.Millisecond, Title: title, Track: segment.Track720p, HasPosition: true, HasRate: true, Rate: 1},
		{At: 9 * time.Second, HasPosition: true, Position: 612400 * time.Millisecond},
		{At: 11 * time.Second, HasSkip: true, Position: -10 * time.Second},
		{At: 12 * time.Second, HasRate: true},
		{At: 14 * time.Second, Track: segment.Track360p},
		{At: 30 * time.Second, End: EndClose},
	}}
	for _, text := range []string{sampleText, byteOrderMark + strings.ReplaceAll(sampleText, "\n", "\r\n \r\n")} {
		parsed, err := Read(strings.NewReader(text))
		require.NoError(t, err)
		require.Equal(t, expected, parsed)
	}
}

func TestReadNamesLineAndCause(t *testing.T) {
	for line, expected := range map[string]string{
		`{"viewer": 1}`:                                          "at_s is missing",
		`{"at_s": 6}`:                                            "viewer is missing",
		`{"at_s": 4, "viewer": 1}`:                               "sorted by at_s",
		`{"at_s": 1e30, "viewer": 1}`:                            "at_s is 1e+30",
		`{"at_s": 6, "viewer": 2}`:                               "viewer 2 has no title",
		`{"at_s": 6, "viewer": 1, "rate": 9}`:                    "rate is 9",
		`{"at_s": 6, "viewer": 1, "position_s": -1}`:             "position_s is -1",
		`{"at_s": 6, "viewer": 1, "skip_s": 1e300}`:              "skip_s is 1e+300",
		`{"at_s": 6, "viewer": 1, "position_s": 1, "skip_s": 1}`: "both set",
		`{"at_s": 6, "viewer": 1, "rendition": "audio-0"}`:       `rendition is "audio-0"`,
		`{"at_s": 6, "viewer": 1, "end": "quit"}`:                `end is "quit"`,
		`{"at_s": 6, "viewer": 1.5}`:                             "viewer is 1.5",
		`{"at_s": 6, "viewer": 1} {}`:                            "text after the JSON object",
		strings.Repeat("[", 2*maxLineBytes):                      "longer than",
	} {
		_, err := Read(strings.NewReader(`{"at_s": 5, "viewer": 1, "title": "a"}` + "\n" + line))
		require.ErrorContains(t, err, "line 2")
		require.ErrorContains(t, err, expected)
	}
	_, err := Read(strings.NewReader("\n"))
	require.ErrorContains(t, err, "no events")
}

func TestReadWarnsOfUnknownField(t *testing.T) {
	parsed, err := Read(strings.NewReader(`{"at_s": 0, "position": 5, "viewer": 17.0, "title": "a"}`))
	require.NoError(t, err)
	require.Equal(t, []int64{17}, parsed.ViewerIDs)
	require.Contains(t, parsed.Warning, `unknown field "position"`)
}

func TestSubsetParsesOnlyValidText(t *testing.T) {
	var subset Subset
	require.NoError(t, subset.Set("2/3"))
	require.Equal(t, Subset{Index: 2, Count: 3}, subset)
	for _, text := range []string{"", "1", "3/3", "-1/3", "0/0", "1/2x"} {
		require.Error(t, subset.Set(text), text)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(sampleText)
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := Read(strings.NewReader(text))
		if err != nil {
			return
		}
		var previous time.Duration
		for _, event := range parsed.Events {
			require.GreaterOrEqual(t, event.At, previous)
			require.Less(t, event.ViewerIndex, len(parsed.ViewerIDs))
			previous = event.At
		}
		require.Equal(t, previous, parsed.Duration)
	})
}
