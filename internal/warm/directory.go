package warm

import (
	"context"
	"errors"
	"strings"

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
func expandDirectories(ctx context.Context, gateway *client.Client, ids []string) (titles []selectedTitle, err error) {
	for _, id := range ids {
		var found []selectedTitle
		if _, err := gateway.GetTitle(ctx, id); hasProblemCode(err, problem.TitleNotFound) {
			if found, err = listDirectory(ctx, gateway, id); err != nil {
				return nil, err
			}
		}
		if len(found) == 0 {
			found = []selectedTitle{{id: id}}
		}
		titles = append(titles, found...)
	}
	return titles, nil
}

// listDirectory returns the titles at any depth in a directory, which are consecutive in the catalog.
func listDirectory(ctx context.Context, gateway *client.Client, directoryID string) (titles []selectedTitle, err error) {
	prefix := directoryID + segment.EncodeTitleID("/")
	for options := (client.ListOptions{Limit: pageSize}); ; {
		page, err := gateway.ListTitles(ctx, options)
		if err != nil {
			return nil, err
		}
		for _, title := range page.Titles {
			if strings.HasPrefix(title.ID, prefix) {
				titles = append(titles, selectedTitle{id: title.ID, isInDirectory: true})
			} else if len(titles) > 0 {
				return titles, nil
			}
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
