package httpapi

import (
	"context"
	"iter"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/gateway/titleindex"
	"github.com/dimora/playhead/internal/segment"
)

// directoryCatalog has one title in each of its directories.
type directoryCatalog []string

func (c directoryCatalog) ListDirectory(_ context.Context, directory string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for _, name := range c {
			if directory == "" && !yield(name+"/", nil) || directory == name+"/" && !yield(name+"/film.mp4", nil) {
				return
			}
		}
	}
}

func TestEveryListedDirectoryCanBeBrowsed(t *testing.T) {
	catalog := directoryCatalog{"Città", "Citt\xe0", "Citt\xe8", "Citt\xe0E0", "Citt\uFFFD", "Citt\uFFFDE0"}
	var stopIndex context.CancelFunc
	runTest(t, func(h *harness) {
		defer stopIndex()
		var expected, actual []string
		for _, name := range catalog {
			expected = append(expected, segment.EncodeTitleID(name+"/film.mp4"))
		}
		for _, name := range decodeResponse[client.TitleList](h, h.sendGet("/v1/titles?directory=")).Directories {
			for _, title := range decodeResponse[client.TitleList](h, h.sendGet("/v1/titles?directory="+url.QueryEscape(name))).Titles {
				actual = append(actual, title.ID)
			}
		}
		require.ElementsMatch(h, expected, actual)
	}, func(config *Config) {
		var ctx context.Context
		ctx, stopIndex = context.WithCancel(context.Background())
		config.TitleIndex = titleindex.New(ctx, catalog, 1<<20)
	})
}
