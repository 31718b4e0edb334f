package jobs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const (
	// recordFormat is the first byte of every record. JSON in an S2 block follows it.
	recordFormat = 1
	storeTimeout = 10 * time.Second
)

// errConflict means that another gateway has written a record first, or that a restore may have removed the records before it.
var errConflict = errors.New("another gateway or a restore has changed the job")

// Store is the part of storeclient.Client that jobs use.
type Store interface {
	Get(ctx context.Context, key segment.Key) (storeclient.Object, error)
	GetEpoch() uint64
	PublishContent(ctx context.Context, key segment.Key, content storeclient.Content) (model.Entry, bool, error)
	RetireVersion(ctx context.Context, title segment.TitleVersion) error
}

// sequence is a list of write-once records without gaps. The write of its next record is a compare-and-swap.
type sequence[Record any] struct {
	store  Store
	getKey func(index int) segment.Key
	// skipsLostRecords makes readLast take a record that is retired or destroyed for a zero one.
	skipsLostRecords bool
	// epoch is the storeclient.Content.Epoch of writes.
	epoch *uint64
}

// pinEpoch returns a sequence whose writes fail after a restore, because they would leave a gap. It must precede their reads.
func (s sequence[Record]) pinEpoch() sequence[Record] {
	s.epoch = new(s.store.GetEpoch())
	return s
}

func (s sequence[Record]) readRecord(ctx context.Context, index int) (record Record, _ error) {
	key := s.getKey(index)
	object, err := s.store.Get(ctx, key)
	if err != nil {
		return record, err
	} else if len(object.Data) == 0 || object.Data[0] != recordFormat {
		return record, fmt.Errorf("job record %s does not have format %d", key, recordFormat)
	}
	document, err := s2.Decode(nil, object.Data[1:])
	if err == nil {
		err = json.Unmarshal(document, &record)
	}
	return record, err
}

// writeRecord fails with errConflict if index holds other bytes. It retries until the store answers or ctx is done.
func (s sequence[Record]) writeRecord(ctx context.Context, index int, record Record) error {
	document, err := json.Marshal(record)
	if err != nil {
		return err
	}
	data := append([]byte{recordFormat}, s2.EncodeBetter(nil, document)...)
	winner, isWinner, err := s.store.PublishContent(ctx, s.getKey(index), storeclient.Content{Data: data, Epoch: s.epoch})
	if errors.Is(err, storeclient.ErrEpochEnded) || err == nil && !isWinner && winner.Digest != segment.ComputeDigest(data) {
		return errConflict
	}
	return err
}

// readLast returns the last record and the number of records, which can be zero. expectedLength shortens the search.
func (s sequence[Record]) readLast(ctx context.Context, expectedLength int) (last Record, length int, _ error) {
	isMissing := func(index int) (bool, error) {
		record, err := s.readRecord(ctx, index)
		if errors.Is(err, model.ErrNotFound) {
			return true, nil
		} else if last = record; s.skipsLostRecords && isGone(err) {
			return false, nil
		}
		return false, err
	}
	start := max(expectedLength-1, 0)
	length, err := searchFrom(start, isMissing)
	if err == nil && start > 0 && length == start { // The store was restored to an earlier state.
		length, err = searchFrom(0, isMissing)
	}
	return last, length, err
}

// searchFrom returns the lowest index from start on for which the monotonic isPast holds, in a logarithmic number of
// calls. The last call that returns false is for the index before it.
func searchFrom(start int, isPast func(index int) (bool, error)) (int, error) {
	low, high := start, -1
	for high < 0 || low < high {
		index := low + (low-start)/2
		if high >= 0 {
			index = (low + high) / 2
		}
		if isAfter, err := isPast(index); err != nil {
			return 0, err
		} else if isAfter {
			high = index
		} else {
			low = index + 1
		}
	}
	return low, nil
}
