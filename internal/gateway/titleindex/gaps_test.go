package titleindex

import (
	"context"
	"io"
	"io/fs"
	"iter"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/gatewaypb"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
)

var (
	errUnavailable = problem.Errorf(problem.SourceUnavailable, "unavailable")
	allNames       = []string{"films/talk.mp4", "lectures/week/talk.mp4"}
	searchAll      = Query{Text: "talk"}
)

// faultyCatalog has allNames.
type faultyCatalog struct {
	memoryCatalog
	isRemote bool
	// listingErrors maps a directory to its error. One in checkErrors lists nothing, and fails its check.
	listingErrors, checkErrors sync.Map
	rootListingCount           atomic.Int64
}

func newFaultyCatalog() *faultyCatalog {
	return &faultyCatalog{memoryCatalog: memoryCatalog{names: allNames, latency: time.Second}}
}

func (c *faultyCatalog) IsRemote() bool { return c.isRemote }

func (c *faultyCatalog) ListDirectory(ctx context.Context, directory string) iter.Seq2[string, error] {
	if directory == "" {
		c.rootListingCount.Add(1)
	}
	if err, hasError := c.listingErrors.Load(directory); hasError {
		return maps.All(map[string]error{"": err.(error)})
	} else if c.CheckDirectory(ctx, directory) != nil {
		return maps.All(map[string]error{})
	}
	return c.memoryCatalog.ListDirectory(ctx, directory)
}

func (c *faultyCatalog) CheckDirectory(_ context.Context, directory string) error {
	stored, _ := c.checkErrors.Load(directory)
	err, _ := stored.(error)
	return err
}

// bufferedList holds the responses of a call of SendList.
type bufferedList struct {
	gatewaypb.CacheService_ListTitlesClient
	responses []*gatewaypb.ListTitlesResponse
}

type listSender struct {
	gatewaypb.CacheService_ListTitlesServer
	list *bufferedList
}

func (l *bufferedList) Recv() (response *gatewaypb.ListTitlesResponse, _ error) {
	if len(l.responses) == 0 {
		return nil, io.EOF
	}
	response, l.responses = l.responses[0], l.responses[1:]
	return response, nil
}

func (listSender) Context() context.Context { return context.Background() }

func (s listSender) Send(response *gatewaypb.ListTitlesResponse) error {
	s.list.responses = append(s.list.responses, response)
	return nil
}

func newCopyingIndex(t *testing.T, catalog Catalog, lister *Index) *Index {
	index := New(t.Context(), catalog, 1<<20)
	index.CopyFrom(func(_ context.Context, digest uint64) (gatewaypb.CacheService_ListTitlesClient, error) {
		list := &bufferedList{}
		return list, lister.SendList(digest, listSender{list: list})
	})
	return index
}

func TestFirstScanOutlastsTheFailureOfADirectory(t *testing.T) {
	for _, isRemote := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			catalog := newFaultyCatalog()
			catalog.isRemote = isRemote
			catalog.listingErrors.Store("lectures/", errUnavailable)
			time.AfterFunc(8*time.Second, catalog.listingErrors.Clear)
			require.Equal(t, allNames, findAll(t, New(t.Context(), catalog, 1<<20), searchAll))
			require.EqualValues(t, 1, catalog.rootListingCount.Load())
		})
	}
}

func TestFirstScanOutlastsAnOutageOfARemoteSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := newFaultyCatalog()
		catalog.isRemote = true
		catalog.listingErrors.Store("lectures/", errUnavailable)
		time.AfterFunc(5*time.Second, func() { catalog.listingErrors.Store("", errUnavailable) })
		time.AfterFunc(time.Hour, catalog.listingErrors.Clear)
		require.Equal(t, allNames, findAll(t, New(t.Context(), catalog, 1<<20), searchAll))
	})
}

func TestDirectoryThatKeepsFailingCostsOnlyItsOwnTitles(t *testing.T) {
	for _, isRemote := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			catalog := newFaultyCatalog()
			catalog.isRemote = isRemote
			catalog.listingErrors.Store("lectures/", errUnavailable)
			lister := New(t.Context(), catalog, 1<<20)
			indexes := []*Index{lister, newCopyingIndex(t, catalog, lister)}
			requirePage := func(query Query, expected Page) {
				for _, index := range indexes {
					ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
					query.Text, query.Limit = "talk", 10
					page, err := index.FindPage(ctx, query)
					cancel()
					require.NoError(t, err)
					page.Directories = nil
					require.Equal(t, expected, page)
				}
			}
			for range 20 {
				requirePage(Query{}, Page{Titles: allNames[:1], IsIncomplete: true})
				requirePage(Query{Directory: "films"}, Page{Titles: allNames[:1]})
				_, err := indexes[1].FindPage(t.Context(), Query{Directory: "lectures/week", Text: "talk", Limit: 1})
				require.Equal(t, problem.SourceUnavailable, problem.GetCode(err))
				time.Sleep(time.Minute)
			}
			catalog.listingErrors.Clear()
			time.Sleep(10 * time.Minute)
			requirePage(Query{}, Page{Titles: allNames})
		})
	}
}

func TestEmptySearchSucceedsBesideADirectoryThatWasReadOrIsForbidden(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := newFaultyCatalog()
		catalog.listingErrors.Store("films/", problem.Errorf(problem.SourceUnavailable, "%w", fs.ErrPermission))
		index := New(t.Context(), catalog, 1<<20)
		require.Equal(t, allNames[1:], findAll(t, index, searchAll))
		catalog.listingErrors.Store("lectures/", errUnavailable)
		time.Sleep(10 * time.Minute)
		page, err := index.FindPage(t.Context(), Query{Text: "absent", Limit: 1})
		require.NoError(t, err)
		require.True(t, page.IsIncomplete)
	})
}

func TestDirectoryThatReturnsIsListedWithoutAScanOfTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := newFaultyCatalog()
		catalog.setLatency(time.Minute)
		catalog.listingErrors.Store("lectures/", errUnavailable)
		index := New(t.Context(), catalog, 1<<20)
		require.Equal(t, allNames[:1], findAll(t, index, searchAll))
		catalog.listingErrors.Clear()
		time.Sleep(10 * time.Minute)
		require.Equal(t, allNames, findAll(t, index, searchAll))
		require.EqualValues(t, 1, catalog.rootListingCount.Load())
	})
}

func TestLostMountOfTheListerHidesNoTitleFromOtherGateways(t *testing.T) {
	for _, fault := range []struct {
		directory string
		checkErr  error
	}{{"lectures/", errUnavailable}, {"lectures/", source.ErrEmptyDirectory}, {"", errUnavailable}} {
		for _, isLostAtStart := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				listed, healthy := newFaultyCatalog(), newFaultyCatalog()
				lister := New(t.Context(), listed, 1<<20)
				if !isLostAtStart {
					findAll(t, lister, searchAll)
				}
				listed.checkErrors.Store(fault.directory, fault.checkErr)
				index := newCopyingIndex(t, healthy, lister)
				for range 20 {
					time.Sleep(10 * time.Second)
					require.Equal(t, allNames, findAll(t, index, searchAll), "directory %q: %v", fault.directory, fault.checkErr)
				}
				require.Equal(t, fault.directory == "", healthy.rootListingCount.Load() > 0)
			})
		}
	}
}

func TestEmptiedDirectoryLeavesTheListsOfAllGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := newFaultyCatalog()
		index := newCopyingIndex(t, catalog, New(t.Context(), catalog, 1<<20))
		require.Equal(t, allNames, findAll(t, index, searchAll))
		catalog.checkErrors.Store("lectures/", source.ErrEmptyDirectory)
		time.Sleep(10 * time.Minute)
		require.Equal(t, allNames[:1], findAll(t, index, searchAll))
	})
}

func TestGatewayThatStartsInASourceOutageCopiesTheLastList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := newFaultyCatalog()
		lister := New(t.Context(), catalog, 1<<20)
		findAll(t, lister, searchAll)
		catalog.listingErrors.Store("", errUnavailable)
		time.Sleep(10 * time.Minute)
		require.Equal(t, allNames, findAll(t, newCopyingIndex(t, catalog, lister), searchAll))
	})
}

type overlayCatalog struct{ *faultyCatalog }

func (overlayCatalog) HasSeparateManifests() bool { return true }

func TestListerWithoutManifestsHidesNoTitleFromOtherGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lister := New(t.Context(), &memoryCatalog{names: allNames[:1], latency: time.Second}, 1<<20)
		require.Equal(t, allNames, findAll(t, newCopyingIndex(t, overlayCatalog{newFaultyCatalog()}, lister), searchAll))
	})
}

func TestSearchShowsThatNoGatewayHasReadADisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := newFaultyCatalog()
		catalog.listingErrors.Store("lectures/", errUnavailable)
		_, err := New(t.Context(), catalog, 1<<20).FindPage(t.Context(), Query{Text: "lectures", Limit: 1})
		require.Equal(t, problem.SourceUnavailable, problem.GetCode(err))
	})
}
