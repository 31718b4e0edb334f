package segment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubtitleVersionNamesItsParent(t *testing.T) {
	parent := NewTitleRef("film.mp4", "revision", "profile", Series(7).GetFirstGeneration()+3)
	found, isFound := parent.DeriveSubtitleVersion("sidecars", "profile").FindParentVersion("profile")
	require.True(t, isFound)
	require.Equal(t, parent, found)
	_, isFound = parent.FindParentVersion("profile")
	require.False(t, isFound)
}

func TestOnlyACurrentProbeOfAllPacketsIsComplete(t *testing.T) {
	complete := []byte(`{"IsComplete":true}`)
	require.True(t, (&Manifest{EncoderData: complete}).IsComplete())
	require.True(t, (&Manifest{Index: IndexedManifestIndex}).IsComplete())
	require.False(t, (&Manifest{EncoderData: []byte(`{}`)}).IsComplete())
	require.False(t, (&Manifest{EncoderData: complete, RevisionLag: 1}).IsComplete())
}
