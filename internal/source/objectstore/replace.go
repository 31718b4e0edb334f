package objectstore

import (
	"context"
	"errors"
	"fmt"

	"github.com/dimora/playhead/internal/problem"
)

// ErrChanged means that an object is no longer the one that a command has read.
var ErrChanged = errors.New("another process has created, replaced or deleted it since this command read it")

// StatReplaced returns the argument of Store.Replace for the current state of name. It has no Revision if name is missing.
func StatReplaced(ctx context.Context, store Store, name string) (Object, error) {
	object, err := store.Stat(ctx, name)
	if problem.GetCode(err) == problem.TitleNotFound {
		return Object{Name: name}, nil
	}
	return object, err
}

// CheckReplaceable fails with ErrChanged unless the object is still in the state replaced.
func CheckReplaceable(ctx context.Context, store Store, replaced Object) error {
	current, err := StatReplaced(ctx, store, replaced.Name)
	if err == nil && current.Revision != replaced.Revision {
		return newChangedError(replaced)
	}
	return err
}

func newChangedError(replaced Object) error {
	return fmt.Errorf("%q is not overwritten: %w", replaced.Name, ErrChanged)
}
