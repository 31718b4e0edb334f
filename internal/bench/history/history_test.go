package history

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func readAllEvents(text string) (events []Event, err error) {
	err = readEvents(strings.NewReader(text), func(event *Event) { events = append(events, *event) })
	return events, err
}

func TestEventsSurviveAnEditorThatAddsCRLFAndByteOrderMark(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	writer, err := Create(path)
	require.NoError(t, err)
	expected := Event{
		Interval: Interval{Start: 1799385478.160909, End: 1799385479},
		Fetch:    &Fetch{Segment: Segment{Stream: Stream{Title: "a", Version: "b", Track: "720p"}, Index: 7}, Digest: "ab"},
	}
	writer.WriteEvent(expected)
	require.NoError(t, writer.Close())
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	events, err := readAllEvents("\ufeff" + strings.ReplaceAll(string(text), "\n", "\r\n\r\n"))
	require.NoError(t, err)
	require.Equal(t, []Event{expected}, events[1:])
}

func TestMalformedLinesNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"\n{":                                 "line 2",
		`{"at_s": 1, "viewer": 2}`:            "not an event",
		`{"header": {"format": 2}}`:           "format is 2",
		`{"start_s": 2, "fault": {}}`:         "end_s",
		`{"demand": {"ready_until_s": 1e12}}`: "ready_until_s",
		strings.Repeat("[", maxLineBytes):     "line 1 is longer than 65536 bytes",
	} {
		_, err := readAllEvents(text)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzReadEvents(f *testing.F) {
	f.Add(`{"demand": {"position_s": 3, "ready_until_s": 9}}`)
	f.Fuzz(func(t *testing.T, text string) {
		events, _ := readAllEvents(text)
		for _, event := range events {
			_, ready := event.GetReadyRange()
			require.Less(t, ready.Len(), maxPositionSeconds)
		}
	})
}
