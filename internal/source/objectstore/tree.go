package objectstore

import (
	"context"
	"path"

	"github.com/dimora/playhead/internal/problem"
)

// ListTree returns the objects at any depth below directory, by their names in store. A missing directory is empty.
// A bucket takes one request for each listPageKeys objects, whatever the number of subdirectories.
func ListTree(ctx context.Context, store Store, directory string) (map[string]Entry, error) {
	entryByName := map[string]Entry{}
	if bucket, isS3 := store.(*s3Store); isS3 {
		for token := ""; ; {
			page, err := bucket.fetchListPage(ctx, directory+"/", "", token)
			for suffix, object := range page.objects {
				entryByName[directory+"/"+suffix] = Entry{Name: path.Base(suffix), Size: object.Size}
			}
			if token = page.nextToken; err != nil || token == "" {
				return entryByName, err
			}
		}
	}
	for pending := []string{directory}; len(pending) > 0; pending = pending[1:] {
		for entry, err := range store.ListDirectory(ctx, pending[0], Entry{}) {
			switch name := path.Join(pending[0], entry.Name); {
			case problem.GetCode(err) == problem.TitleNotFound:
			case err != nil:
				return nil, err
			case entry.Err != nil:
				return nil, entry.Err
			case !entry.IsDirectory():
				entryByName[name] = entry
			case entry.LinkTarget == "": // Links can form cycles.
				pending = append(pending, name)
			}
		}
	}
	return entryByName, nil
}
