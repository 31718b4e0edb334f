package source

import (
	"context"
	"strings"

	"github.com/dimora/playhead/internal/problem"
)

const (
	// absentTitleName is looked up to test the source, which takes no listing.
	absentTitleName = "playhead-health-check"
	// outageSuffix is text, because only the code and the text of an error pass between nodes.
	outageSuffix = " (the worker cannot read the source at all)"
)

// CheckReachability fails unless catalog can tell that it lacks a title with extension, which can be empty.
func CheckReachability(ctx context.Context, catalog Catalog, extension string) error {
	if _, err := catalog.GetRevision(ctx, absentTitleName+extension); problem.GetCode(err) != problem.TitleNotFound {
		return err
	}
	return nil
}

// MarkOutage returns failure, that of one title, as that of a worker that has also failed CheckReachability.
func MarkOutage(failure error) error {
	return problem.Errorf(problem.SourceUnavailable, "%w%s", failure, outageSuffix)
}

// DescribesOutage reports whether text is that of an error that derives from a result of MarkOutage.
func DescribesOutage(text string) bool { return strings.Contains(text, outageSuffix) }
