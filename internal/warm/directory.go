package warm

import (
	"context"
	"errors"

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

// expandDirectories keeps an ID that names neither a title nor a directory, so that its look-up reports the cause.
func expandDirectories(ctx context.Context, gateway *retryingClient, ids []string) (titles []selectedTitle, err error) {
	for _, id := range ids {
		var found []selectedTitle
		name, nameErr := segment.DecodeTitleID(id)
		if _, err := gateway.getTitle(ctx, id); nameErr == nil && hasProblemCode(err, problem.TitleNotFound) {
			if found, err = listDirectory(ctx, gateway, name); err != nil {
				return nil, err
			}
		} else if err != nil {
			return nil, addTitleToError(id, err)
		}
		if len(found) == 0 {
			found = []selectedTitle{{id: id}}
		}
		titles = append(titles, found...)
	}
	return titles, nil
}

// listDirectory returns the titles at any depth in directory.
func listDirectory(ctx context.Context, gateway *retryingClient, directory string) (titles []selectedTitle, err error) {
	for options := (client.ListOptions{Limit: pageSize, Directory: directory}); ; {
		page, err := gateway.listTitles(ctx, options)
		if err != nil {
			return nil, err
		}
		for _, subdirectory := range page.Directories {
			nested, err := listDirectory(ctx, gateway, subdirectory)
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

func hasProblemCode(err error, code problem.Code) bool {
	failure, isProblem := errors.AsType[*client.Problem](err)
	return isProblem && failure.Code == string(code)
}
