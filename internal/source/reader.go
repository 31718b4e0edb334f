package source

import (
	"context"
	"io"
)

// NewReader adapts file to the standard reader interfaces. Reads fail once ctx is done.
func NewReader(ctx context.Context, file File) *io.SectionReader {
	readAt := func(buffer []byte, offset int64) (int, error) {
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		return file.ReadAt(ctx, buffer, offset)
	}
	return io.NewSectionReader(readerAtFunc(readAt), 0, file.Size())
}

type readerAtFunc func(buffer []byte, offset int64) (int, error)

func (f readerAtFunc) ReadAt(buffer []byte, offset int64) (int, error) { return f(buffer, offset) }

type readAheadKey struct{}

// WithoutReadAhead returns a context whose reads load only the blocks that they need. It is for
// readers so numerous that their read-ahead would be evicted before its use.
func WithoutReadAhead(ctx context.Context) context.Context {
	return context.WithValue(ctx, readAheadKey{}, false)
}

// AllowsReadAhead is false for a result of WithoutReadAhead.
func AllowsReadAhead(ctx context.Context) bool { return ctx.Value(readAheadKey{}) == nil }
