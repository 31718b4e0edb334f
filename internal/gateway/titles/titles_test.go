package titles

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/dimora/playhead/internal/gateway/sourcestate"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/provenance"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
)

// hungCatalog ignores its context, as a system call does.
type hungCatalog struct {
	source.Catalog
	callCount atomic.Int64
	unblock   chan struct{}
}

func (c *hungCatalog) GetRevision(context.Context, string) (string, error) {
	c.callCount.Add(1)
	<-c.unblock
	return "", context.DeadlineExceeded
}

type emptyStore struct{ provenance.Store }

func (emptyStore) ListEntries(context.Context, string) ([]model.Entry, error) { return nil, nil }

func TestHungFileSystemBlocksABoundedNumberOfCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &hungCatalog{unblock: make(chan struct{})}
		defer close(catalog.unblock)
		resolver := NewResolver(sourcestate.Config{Catalog: catalog, Profile: "profile", Store: emptyStore{}})
		defer resolver.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 2*sourcestate.SourceTimeout)
		defer cancel()
		var requests sync.WaitGroup
		for number := range 2 * sourcestate.MaxSourceCalls {
			requests.Go(func() {
				_, err := resolver.FindCurrentVersion(ctx, segment.EncodeTitleID(strconv.Itoa(number)))
				assert.Equal(t, problem.Busy, problem.GetCode(err))
			})
		}
		requests.Wait()
		assert.EqualValues(t, sourcestate.MaxSourceCalls, catalog.callCount.Load())
	})
}
