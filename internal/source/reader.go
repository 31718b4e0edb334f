package source

import (
	"context"
	"io"
	"math"
	"sort"
	"sync/atomic"
)

// Range is the bytes [Start, End) of a file.
type Range struct{ Start, End int64 }

// Length returns the size of the range in bytes.
func (r Range) Length() int64 { return r.End - r.Start }

// LocatePiece divides r into pieces of pieceBytes, and returns the one that holds offset.
func (r Range) LocatePiece(offset, pieceBytes int64) Range {
	start := offset - (offset-r.Start)%pieceBytes
	return Range{Start: start, End: min(start+pieceBytes, r.End)}
}

// NewReader adapts file to the standard reader interfaces. Reads fail once ctx is done.
func NewReader(ctx context.Context, file File) *io.SectionReader {
	adapter := &fileReader{file: file}
	adapter.ctx = context.WithValue(ctx, readerKey{}, adapter)
	return io.NewSectionReader(adapter, 0, file.Size())
}

type readerKey struct{}

type fileReader struct {
	ctx  context.Context
	file File
	plan atomic.Value
}

func (r *fileReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.file.ReadAt(r.ctx, buffer, offset)
}

// ReadPlan holds the sorted, disjoint ranges that a reader is about to read.
type ReadPlan []Range

// FindRemaining returns the ranges from the one that holds offset on, or nil if none holds it.
func (p ReadPlan) FindRemaining(offset int64) ReadPlan {
	index := sort.Search(len(p), func(index int) bool { return p[index].End > offset })
	if index == len(p) || p[index].Start > offset {
		return nil
	}
	return p[index:]
}

// SetReadPlan starts to load plan, and makes the read-ahead of reader follow it. It does
// not block, and it does nothing unless reader is a result of NewReader.
func SetReadPlan(reader *io.SectionReader, plan ReadPlan) {
	outer, _, _ := reader.Outer()
	if adapter, isAdapter := outer.(*fileReader); isAdapter {
		if adapter.plan.Store(plan); len(plan) > 0 {
			_, _ = adapter.ReadAt(nil, plan[0].Start)
		}
	}
}

// GetReadPlan returns the plan of the reader that passed ctx to File.ReadAt, if it has one.
func GetReadPlan(ctx context.Context) (plan ReadPlan) {
	if adapter, isAdapter := ctx.Value(readerKey{}).(*fileReader); isAdapter {
		plan, _ = adapter.plan.Load().(ReadPlan)
	}
	return plan
}

type deferrableKey struct{}

// MarkDeferrable returns a context whose reads may take longer, if that saves reads of the archive.
func MarkDeferrable(ctx context.Context) context.Context {
	return context.WithValue(ctx, deferrableKey{}, true)
}

// IsDeferrable reports whether ctx derives from a result of MarkDeferrable.
func IsDeferrable(ctx context.Context) bool { return ctx.Value(deferrableKey{}) != nil }

type backgroundKey struct{}

// MarkBackground returns a context whose reads pause while the source asks for fewer requests.
func MarkBackground(ctx context.Context) context.Context {
	return context.WithValue(ctx, backgroundKey{}, true)
}

// IsBackground reports whether ctx derives from a result of MarkBackground.
func IsBackground(ctx context.Context) bool { return ctx.Value(backgroundKey{}) != nil }

type uncachedKey struct{}

// MarkUncached returns a context whose reads take no ciphertext from a cache.
func MarkUncached(ctx context.Context) context.Context {
	return context.WithValue(ctx, uncachedKey{}, true)
}

// IsUncached reports whether ctx derives from a result of MarkUncached.
func IsUncached(ctx context.Context) bool { return ctx.Value(uncachedKey{}) != nil }

type singleUseKey struct{}

// MarkSingleUse returns a context for reads whose neighboring bytes no other worker is expected to need soon.
func MarkSingleUse(ctx context.Context) context.Context {
	return context.WithValue(ctx, singleUseKey{}, true)
}

// IsSingleUse reports whether ctx derives from a result of MarkSingleUse.
func IsSingleUse(ctx context.Context) bool { return ctx.Value(singleUseKey{}) != nil }

type fewRequestsKey struct{}

// PreferFewRequests returns a context whose reads use larger requests, which cost less CPU time and more latency.
func PreferFewRequests(ctx context.Context) context.Context {
	return context.WithValue(ctx, fewRequestsKey{}, true)
}

// PrefersFewRequests reports whether ctx derives from a result of PreferFewRequests.
func PrefersFewRequests(ctx context.Context) bool { return ctx.Value(fewRequestsKey{}) != nil }

type pipelinedKey struct{}

// MarkPipelined returns a context whose caller overlaps its own reads, so that none is divided into parallel requests.
func MarkPipelined(ctx context.Context) context.Context {
	return context.WithValue(ctx, pipelinedKey{}, true)
}

// IsPipelined reports whether ctx derives from a result of MarkPipelined.
func IsPipelined(ctx context.Context) bool { return ctx.Value(pipelinedKey{}) != nil }

type readAheadKey struct{}

// LimitReadAhead returns a context whose reads load at most maxBytes beyond what they need, unless they are within a ReadPlan
// and not deferrable. It is for readers that need little, or are so numerous that their read-ahead would be evicted unused.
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
