package objectstore

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"
)

// Walk calls visit for the root, which is "", and for the subdirectories that each call returns. At most
// parallelism calls run at a time. It fails only if ctx is done.
func Walk(ctx context.Context, parallelism int, visit func(directory string) (subdirectories []string)) error {
	var visits errgroup.Group
	visits.SetLimit(parallelism - 1)
	var visitTree func(directory string) error
	visitTree = func(directory string) error {
		for _, subdirectory := range visit(directory) {
			if ctx.Err() != nil || !visits.TryGo(func() error { return visitTree(subdirectory) }) && visitTree(subdirectory) != nil {
				break
			}
		}
		return ctx.Err()
	}
	return cmp.Or(visitTree(""), visits.Wait(), ctx.Err())
}
