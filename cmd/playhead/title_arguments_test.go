package main

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/internal/segment"
)

func failLookup(string) (bool, error) { return false, errors.New("unreachable") }

func TestArgumentNeverSelectsAnotherTitle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names := rapid.SliceOfN(rapid.StringMatching(`a( |~20|~7E20|/|~2F|~)?b`), 1, 4).Draw(t, "names")
		lookUp := func(id string) (bool, error) {
			name, err := segment.DecodeTitleID(id)
			return slices.Contains(names, name), err
		}
		expected := segment.EncodeTitleID(names[0])
		for _, argument := range []string{names[0], expected, "\ufeff" + names[0] + "\r"} {
			if id, err := new(titleParser).parseTitle(argument, lookUp); err == nil || len(names) == 1 {
				require.Equal(t, expected, id)
			}
			if id, err := new(titleParser).parseTitle(argument, failLookup); err == nil {
				require.Equal(t, expected, id)
			}
		}
		for argument, areIDs := range map[string]bool{"./" + names[0]: false, names[0] + "/": false, expected: true} {
			id, err := (&titleParser{areIDs: areIDs}).parseTitle(argument, failLookup)
			require.NoError(t, err)
			require.Equal(t, expected, id)
		}
	})
}

func TestPathOutsideTheSourceIsRefused(t *testing.T) {
	for _, argument := range []string{"", ".", "./", "/", "/a", "../a", "a/b/.."} {
		_, err := new(titleParser).parseTitle(argument, failLookup)
		require.ErrorContains(t, err, "does not name a path", argument)
	}
}
