package storeview

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bufferpool"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

var (
	pairedVersion = segment.TitleVersion{Version: 1}
	pairedAudio   = segment.NewTrack(segment.KindAudio, 1).ToCopied()
	pairTrack     = (&segment.Manifest{Original: segment.Original{PairedAudio: pairedAudio}}).FindStoredTrack(pairedAudio)
)

// pairCluster is a store and a worker for segment 0 of pairedVersion.
type pairCluster struct {
	Store
	storesOnlyDigests, splitsPairs bool

	mutex      sync.Mutex
	objects    map[segment.Track][]byte
	listeners  []func(model.Event)
	remuxCount int
}

func buildCopy(track segment.Track) segment.Copy {
	data := bytes.Repeat([]byte(track.String()), 4<<10)
	return segment.Copy{Data: data, Digest: segment.ComputeDigest(data)}
}

func (c *pairCluster) Get(_ context.Context, key segment.Key) (storeclient.Object, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if data := c.objects[key.Track]; data != nil {
		return storeclient.Object{Data: data, Digest: segment.ComputeDigest(data)}, nil
	}
	return storeclient.Object{}, model.ErrNotFound
}

func (c *pairCluster) commitObject(track segment.Track, data []byte) (isWinner bool) {
	if c.objects[track] != nil {
		return false
	}
	c.objects[track] = data
	for _, onEvent := range c.listeners {
		onEvent(model.Event{Kind: model.EventReady, Title: pairedVersion, Entry: model.Entry{Key: pairedVersion.Key(track, 0)}})
	}
	return true
}

func (c *pairCluster) remuxTrack(
	_ context.Context, track segment.Track, stored [][]byte,
) (built []storeclient.Object, _ bool, _ error) {
	time.Sleep(time.Millisecond)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.remuxCount++; track.IsPair() && c.splitsPairs {
		c.commitObject(track.ToSplit(), segment.EncodeDigestRecord())
		return nil, c.commitObject(track, segment.EncodeDigestRecord()), nil
	}
	var copies []segment.Copy
	var digests []segment.Digest
	for _, member := range track.ListMembers() {
		copied := buildCopy(member)
		copies, digests = append(copies, copied), append(digests, copied.Digest)
		built = append(built, storeclient.Object{Data: copied.Data, Digest: copied.Digest})
	}
	object := segment.EncodeCopies(copies)
	if c.storesOnlyDigests {
		object = segment.EncodeDigestRecord(digests...)
	}
	return built, stored == nil && c.commitObject(track, object), nil
}

// startGateway returns pairedVersion in a new view.
func (c *pairCluster) startGateway() *Title {
	view := New(Config{CacheBytes: 1 << 20, Store: c, NewWatcher: func(onEvent func(model.Event)) Watcher {
		c.listeners = append(c.listeners, onEvent)
		return subscriptionSet{}
	}})
	title, ready := view.AcquireTitle("film", pairedVersion), map[segment.Track]segment.IndexSet{}
	for track := range c.objects {
		ready[track] = segment.IndexSet{{End: 1}}
	}
	c.listeners[len(c.listeners)-1](model.Event{Kind: model.EventSnapshot, Title: pairedVersion, Ready: ready})
	return title
}

func (c *pairCluster) newRequest(track segment.Track) CopyRequest {
	return CopyRequest{Key: pairedVersion.Key(track, 0), StoredTrack: pairTrack, Remux: c.remuxTrack}
}

// serveSegment checks the segment of track, and then overwrites its memory if that is recycled.
func (c *pairCluster) serveSegment(t *testing.T, title *Title, track segment.Track) {
	object, err := title.FetchCopied(t.Context(), c.newRequest(track))
	if assert.NoError(t, err) && assert.Equal(t, buildCopy(track), segment.Copy{Data: object.Data, Digest: object.Digest}) {
		object.Recycle()
		clear(bufferpool.Get(len(object.Data)))
	}
}

func runPairTest(t *testing.T, test func(t *testing.T, cluster *pairCluster)) {
	for _, storesOnlyDigests := range []bool{false, true} {
		t.Run(fmt.Sprint("storesOnlyDigests=", storesOnlyDigests), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				test(t, &pairCluster{storesOnlyDigests: storesOnlyDigests, objects: map[segment.Track][]byte{}})
			})
		})
	}
}

func TestPairTakesOneCallAndOneCommit(t *testing.T) {
	runPairTest(t, func(t *testing.T, cluster *pairCluster) {
		title, subscribed := cluster.startGateway(), cluster.startGateway()
		cluster.serveSegment(t, title, pairedAudio)
		cluster.serveSegment(t, title, segment.TrackOriginal)
		require.Equal(t, 1, cluster.remuxCount)
		require.Len(t, cluster.objects, 1)
		require.Zero(t, title.view.CountCacheBytes(), "a segment with one request is not cached")
		for _, other := range []*Title{subscribed, cluster.startGateway()} {
			require.EqualValues(t, 1, other.FindNextMissing(pairTrack.ListMembers(), 0))
			require.NoError(t, other.RequireStored(t.Context(), pairedVersion.Key(pairedAudio, 0), pairTrack))
			_, err := other.view.ReadForPeer(t.Context(), pairedVersion.Key(pairedAudio, 0))
			require.Equal(t, cluster.storesOnlyDigests, err != nil, err)
			cluster.serveSegment(t, other, segment.TrackOriginal)
			cluster.serveSegment(t, other, pairedAudio)
		}
	})
}

func TestRepeatedRequestsShareACachedSegment(t *testing.T) {
	runPairTest(t, func(t *testing.T, cluster *pairCluster) {
		title := cluster.startGateway()
		cluster.serveSegment(t, title, segment.TrackOriginal)
		for range 3 {
			var requests sync.WaitGroup
			for range 8 {
				requests.Go(func() { cluster.serveSegment(t, title, segment.TrackOriginal) })
				requests.Go(func() { cluster.serveSegment(t, title, pairedAudio) })
			}
			requests.Wait()
		}
		require.LessOrEqual(t, cluster.remuxCount, 3)
		require.NotNil(t, title.GetCached(pairedVersion.Key(segment.TrackOriginal, 0)))
	})
}

func TestPrefetchedSegmentMovesToTheCacheUnlessItIsPurged(t *testing.T) {
	runPairTest(t, func(t *testing.T, cluster *pairCluster) {
		title, request := cluster.startGateway(), cluster.newRequest(pairedAudio)
		request.IsPrefetch = true
		_, err := title.FetchCopied(t.Context(), request)
		require.NoError(t, err)
		if cluster.storesOnlyDigests {
			title.applyEvent(model.Event{Kind: model.EventRetired, Title: pairedVersion})
			require.Zero(t, title.view.CountCacheBytes())
			_, err = title.FetchCopied(t.Context(), cluster.newRequest(pairedAudio))
			require.ErrorIs(t, err, ErrPurged)
		} else {
			time.Sleep(2 * unsentTimeout)
			require.NotNil(t, title.GetCached(request.Key))
			require.Zero(t, title.view.unsentBytes.Load())
		}
	})
}

func TestSegmentsOfASplitPairHaveTheirOwnKeys(t *testing.T) {
	runPairTest(t, func(t *testing.T, cluster *pairCluster) {
		cluster.splitsPairs = true
		title, subscribed := cluster.startGateway(), cluster.startGateway()
		cluster.serveSegment(t, title, pairedAudio)
		cluster.splitsPairs = false // The committed decision holds although another worker could copy both.
		for _, other := range []*Title{title, subscribed, cluster.startGateway()} {
			require.True(t, other.IsReady(pairedAudio, 0))
			require.False(t, other.IsReady(segment.TrackOriginal, 0))
			require.ErrorIs(t, other.RequireStored(t.Context(), pairedVersion.Key(segment.TrackOriginal, 0), pairTrack), ErrEpochEnded)
		}
		cluster.commitObject(segment.TrackOriginal, []byte("replacement"))
		object, err := cluster.startGateway().FetchCopied(t.Context(), cluster.newRequest(segment.TrackOriginal))
		require.NoError(t, err)
		require.Equal(t, "replacement", string(object.Data))
	})
}

func TestPairWithOtherAudioThanItsRecordIsNotServed(t *testing.T) {
	runPairTest(t, func(t *testing.T, cluster *pairCluster) {
		title := cluster.startGateway()
		cluster.objects[pairTrack] = segment.EncodeDigestRecord(buildCopy(segment.TrackOriginal).Digest, segment.Digest{})
		_, err := title.FetchCopied(t.Context(), cluster.newRequest(pairedAudio))
		require.Equal(t, problem.SourceUnavailable, problem.GetCode(err))
	})
}
