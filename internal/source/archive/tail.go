package archive

import (
	"context"
	"sync"

	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

// tailStore reads the end of an encrypted object while its header is being read. Opening
// it needs the last unit, so this saves a round trip.
type tailStore struct {
	objectstore.Store
	object objectstore.Object
	offset int64
	// waitForTail is nil if there is no tail.
	waitForTail func() ([]byte, error)
}

func prefetchTail(ctx context.Context, store objectstore.Store, object objectstore.Object) *tailStore {
	length := min(object.Size, 2*sealed.AgeUnitBytes)
	s := &tailStore{Store: store, object: object, offset: object.Size - length}
	if store.IsRemote() && sealed.IsEncryptedName(object.Name) {
		readTail := sync.OnceValues(func() ([]byte, error) { return objectstore.ReadBytes(ctx, store, object, s.offset, length) })
		go func() { _, _ = readTail() }()
		s.waitForTail = readTail
	}
	return s
}

func (s *tailStore) ReadRange(ctx context.Context, object objectstore.Object, buffer []byte, offset int64) error {
	if s.waitForTail == nil || object != s.object || offset < s.offset {
		return s.Store.ReadRange(ctx, object, buffer, offset)
	}
	tail, err := s.waitForTail()
	copy(buffer, tail[offset-s.offset:])
	return err
}

// releaseTail must precede any concurrent use of the store.
func (s *tailStore) releaseTail() { s.waitForTail = nil }
