package onboard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

func TestManifestWithoutTheFirstChunkLacksListedChunks(t *testing.T) {
	chunks := []*sealed.Chunk{{Name: "film/1.enc", Size: 9}, {Name: "film/2.enc", Size: 9}, {Name: "film/3.enc", Size: 4}}
	for extraName, expected := range map[string]bool{"0.enc": true, "4.enc": false, "10.enc": false} {
		listed := listing{chunkByName: map[string]objectstore.Object{}}
		for _, name := range []string{extraName, "1.enc", "2.enc", "3.enc"} {
			listed.chunkByName[name] = objectstore.Object{Name: "film/" + name}
		}
		require.Equal(t, expected, lacksListedChunks("film", chunks, listed), extraName)
	}
}
