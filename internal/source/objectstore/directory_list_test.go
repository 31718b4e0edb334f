package objectstore

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResumedListingHasEveryUnchangedNameOnce(t *testing.T) {
	directory, target := t.TempDir(), filepath.Join(t.TempDir(), "target")
	require.NoError(t, os.WriteFile(target, nil, 0o600))
	addNames := func(prefix string, count int) (names []string) {
		for number := range count {
			names = append(names, fmt.Sprintf("%s%05d", prefix, number))
			require.NoError(t, os.Link(target, filepath.Join(directory, names[number])))
		}
		return names
	}
	store, err := OpenExisting(directory)
	require.NoError(t, err)
	listAround := func(change func(lastName string)) (names []string) {
		var last Entry
		for _, limit := range []int{1000, -1} {
			for entry, err := range store.ListDirectory(t.Context(), "", last) {
				require.NoError(t, err)
				if last, names = entry, append(names, entry.Name); len(names) == limit {
					change(entry.Name)
					break
				}
			}
		}
		slices.Sort(names)
		return names
	}
	removeName := func(name string) { require.NoError(t, os.Remove(filepath.Join(directory, name))) }

	expected := addNames("b", maxSortedEntries)
	require.True(t, slices.Equal(expected, listAround(func(string) { addNames("a", 1) })), "the directory exceeds the limit")
	names := slices.DeleteFunc(listAround(func(string) { removeName("a00000") }), func(name string) bool { return name == "a00000" })
	require.True(t, slices.Equal(expected, names), "the directory returns to the limit")
	names = listAround(func(string) { expected = append(expected, addNames("c", 2*maxSortedEntries)...) })
	require.True(t, slices.Equal(expected, names), "the rest has more names than one pass sorts")
	names = listAround(removeName)
	require.Len(t, names, len(slices.Compact(slices.Clone(names))), "the name of the cursor is removed")
}
