package objectstore

import (
	"context"
	"sync/atomic"

	"github.com/dimora/playhead/internal/source"
)

// CountingStore counts the bytes that are read from a Store, and the requests that S3 takes for them.
type CountingStore struct {
	Store
	ReadBytes, ReadCount atomic.Int64
}

// ReadRange implements Store.
func (s *CountingStore) ReadRange(ctx context.Context, object Object, buffer []byte, offset int64) error {
	s.ReadCount.Add(int64(countRanges(ctx, len(buffer))))
	err := s.Store.ReadRange(ctx, object, buffer, offset)
	if err == nil {
		s.ReadBytes.Add(int64(len(buffer)))
	}
	return err
}

// ScanRange implements Store.
func (s *CountingStore) ScanRange(ctx context.Context, object Object, within source.Range, scan ScanFunc) ([]byte, error) {
	s.ReadCount.Add(1)
	summary, err := s.Store.ScanRange(ctx, object, within, scan)
	if err == nil {
		s.ReadBytes.Add(within.Length())
	}
	return summary, err
}

// ReadHead implements Store.
func (s *CountingStore) ReadHead(ctx context.Context, name string, maxBytes int64) (Object, []byte, error) {
	s.ReadCount.Add(1)
	object, head, err := s.Store.ReadHead(ctx, name, maxBytes)
	s.ReadBytes.Add(int64(len(head)))
	return object, head, err
}
