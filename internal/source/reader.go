package source

import (
	"context"
	"io"
	"math"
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

// LimitReadAhead returns a context whose reads load at most maxBytes beyond the blocks that they need. It is
// for readers that need little, or that are so numerous that their read-ahead would be evicted before its use.
func LimitReadAhead(ctx context.Context, maxBytes int64) context.Context {
	return context.WithValue(ctx, readAheadKey{}, maxBytes)
}

// GetReadAheadLimit returns the maxBytes of LimitReadAhead, or math.MaxInt64.
func GetReadAheadLimit(ctx context.Context) int64 {
	if maxBytes, isLimited := ctx.Value(readAheadKey{}).(int64); isLimited {
		return maxBytes
	}
	return math.MaxInt64
}
