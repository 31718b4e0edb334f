package httpapi

import (
	"context"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/segment/fragment"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// joinAlignedSegment returns a segment of an aligned track. It holds the request until all its sources are ready.
func (s *server) joinAlignedSegment(c *call, title *storeview.Title, key segment.Key) (*storeview.Object, error) {
	manifest, track, err := s.findSegment(c, key)
	if err != nil {
		return nil, err
	}
	cut := fragment.NewCut(manifest.Manifest, track, key.Index)
	firstKey, extraCount := s.observeAlignedRequest(c, key, cut.Sources)
	if object := title.GetCached(key); object != nil {
		return object, nil
	}
	stateDemand := sync.OnceValue(func() error { return s.demandSegments(c, title, firstKey, extraCount) })
	sources, sourceEpochs := make([][]byte, cut.Sources.Len()), make([]segment.EpochRange, cut.Sources.Len())
	group, ctx := errgroup.WithContext(c.getContext())
	for offset := range sources {
		group.Go(func() error {
			object, err := title.Fetch(ctx, key.Title.Key(firstKey.Track, firstKey.Index+uint32(offset)), stateDemand)
			if err != nil {
				return err
			}
			sources[offset], sourceEpochs[offset] = object.Data, object.Epochs
			return s.Titles.CheckSealing(func() context.Context { return ctx }, c.titleID, key.Title, object.IsSealed)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	epochs, err := s.View.IntersectEpochs(append(sourceEpochs, manifest.Epochs))
	if err != nil {
		return nil, err
	}
	return title.FetchJoined(c.getContext(), key, func() (storeclient.Object, error) {
		data, err := cut.Join(sources)
		return storeclient.Object{Data: data, Digest: segment.ComputeDigest(data), IsSealed: manifest.IsSealed, Epochs: epochs}, err
	})
}

// findMissingAligned returns the first segment of an aligned track, from index on, that has a missing source.
func findMissingAligned(title *storeview.Title, manifest *segment.Manifest, track *segment.TrackInfo, index uint32) uint32 {
	missing := title.FindNextMissing([]segment.Track{track.Track.ToEncoded()}, fragment.NewCut(manifest, track, index).Sources.Start)
	return index + uint32(sort.Search(int(track.Starts.Len())-int(index), func(offset int) bool {
		return fragment.NewCut(manifest, track, index+uint32(offset)).Sources.End > missing
	}))
}

// observeAlignedRequest reports a request for key to its session, as one for the encoded segments in sources.
func (s *server) observeAlignedRequest(c *call, key segment.Key, sources segment.Range) (first segment.Key, extraCount uint32) {
	first, extraCount = key.Title.Key(key.Track.ToEncoded(), sources.Start), uint32(sources.Len()-1)
	s.observeRequest(c, first, extraCount, readHint(c))
	return first, extraCount
}
