package warm

import (
	"context"
	"errors"
	"fmt"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

const pageSize = 1000

// selectedTitle is a title that a Request names, or one in a directory that it names.
type selectedTitle struct {
	id            string
	isInDirectory bool
}

// directoryWalk finds the titles in directories.
type directoryWalk struct {
	gateway *retryingClient
	// listingID makes a gateway read each directory anew, and fail if it cannot.
	listingID string
	// omissions has an error for each directory that is unavailable.
	omissions []error
}

// expandDirectories keeps an ID that names neither a title nor a directory, so that its look-up reports the cause.
func (w *directoryWalk) expandDirectories(ctx context.Context, ids []string) (titles []selectedTitle, err error) {
	for _, id := range ids {
		var found []selectedTitle
		omissionCount := len(w.omissions)
		name, nameErr := segment.DecodeTitleID(id)
		if _, err := w.gateway.getTitle(ctx, id); nameErr == nil && hasProblemCode(err, problem.TitleNotFound) {
			if found, err = w.listDirectory(ctx, name); err != nil {
				return nil, err
			}
		} else if err != nil {
			return nil, addTitleToError(id, err)
		}
		if len(found) == 0 && len(w.omissions) == omissionCount {
			found = []selectedTitle{{id: id}}
		}
		titles = append(titles, found...)
	}
	return titles, nil
}

// listDirectory returns the titles at any depth in directory.
func (w *directoryWalk) listDirectory(ctx context.Context, directory string) (titles []selectedTitle, err error) {
	for options := (client.ListOptions{Limit: pageSize, Directory: directory, ListingID: w.listingID}); ; {
		page, err := w.listPage(ctx, options)
		if hasProblemCode(err, problem.SourceUnavailable) {
			w.omissions = append(w.omissions, fmt.Errorf("the titles in directory %q were not warmed: %w", directory, err))
			return titles, nil
		} else if err != nil {
			return nil, err
		}
		for _, subdirectory := range page.Directories {
			nested, err := w.listDirectory(ctx, subdirectory)
			if err != nil {
				return nil, err
			}
			titles = append(titles, nested...)
		}
		for _, title := range page.Titles {
			titles = append(titles, selectedTitle{id: title.ID, isInDirectory: true})
		}
		if options.Cursor = page.NextCursor; options.Cursor == "" {
			return titles, nil
		}
	}
}

// listPage retries an unavailable source only until the first omission, so that many do not take retryTimeout each.
func (w *directoryWalk) listPage(ctx context.Context, options client.ListOptions) (*client.TitleList, error) {
	if len(w.omissions) > 0 {
		if page, err := w.gateway.ListTitles(ctx, options); err == nil || hasProblemCode(err, problem.SourceUnavailable) {
			return page, err
		}
	}
	return w.gateway.listTitles(ctx, options)
}

func hasProblemCode(err error, code problem.Code) bool {
	failure, isProblem := errors.AsType[*client.Problem](err)
	return isProblem && failure.Code == string(code)
}
