package objectstore

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// delayedStore answers Stat with err after delay.
type delayedStore struct {
	Store
	delay time.Duration
	err   error
}

func (s delayedStore) Stat(context.Context, string) (Object, error) {
	time.Sleep(s.delay)
	return Object{}, s.err
}

func TestStalledReadIsReportedUntilTheSourceAnswers(t *testing.T) {
	for name, test := range map[string]struct {
		store              delayedStore
		isReportedAfterEnd bool
	}{
		"slow answer":      {delayedStore{delay: 2 * minStallTime}, false},
		"slow miss":        {delayedStore{delay: 2 * minStallTime, err: newMissingError(Object{})}, false},
		"timeout":          {delayedStore{delay: 2 * minStallTime, err: context.DeadlineExceeded}, true},
		"early cancel":     {delayedStore{delay: time.Second, err: context.Canceled}, false},
		"hung file system": {delayedStore{delay: time.Second, err: errHung}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			store := &MonitoredStore{Store: test.store}
			go func() { _, _ = store.Stat(t.Context(), "film.mp4") }()
			time.Sleep(test.store.delay - time.Millisecond)
			require.Equal(t, test.store.delay > minStallTime, store.DescribeStall() != "", name)
			time.Sleep(time.Second)
			require.Equal(t, test.isReportedAfterEnd, store.DescribeStall() != "", name)
			time.Sleep(stallRetention)
			require.Empty(t, store.DescribeStall(), name)
		})
	}
}
