package httpapi

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/gateway/playlist"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// observeSegmentRequest returns the key that the URL names, and reports the request to its session.
func (s *server) observeSegmentRequest(c *call) (segment.Key, error) {
	key, err := parseSegmentPath(c)
	hint := readHint(c)
	if err := cmp.Or(err, c.selectSession(cmp.Or(c.query.Get("session"), hint.SessionID))); err != nil {
		return key, err
	}
	if c.session.Name != "" {
		s.Sessions.UseViewer(c.session, func(now time.Duration, v *viewer.Viewer) { v.ObserveRequest(now, key, hint) })
	}
	return key, nil
}

func (s *server) getSegment(c *call) error {
	key, err := s.observeSegmentRequest(c)
	if err != nil {
		return err
	}
	title := s.View.AcquireTitle(c.titleID, key.Title)
	defer title.Release()
	object := title.GetCached(key)
	if object == nil {
		if object, err = s.fetchSegment(c, title, key); err != nil {
			return err
		}
	}
	return s.writeObject(c, key.Track, object)
}

func parseSegmentPath(c *call) (segment.Key, error) {
	key, err := parseTrackPath(c)
	if err != nil {
		return key, err
	}
	file, extension := c.request.PathValue("file"), playlist.GetSegmentExtension(key.Track)
	digits, hasExtension := strings.CutSuffix(file, extension)
	index, err := strconv.ParseUint(digits, 10, 28)
	if err != nil || !hasExtension {
		return key, problem.Errorf(codeSegmentNotFound, "%.40q is not the index of a segment followed by %s", file, extension)
	}
	key.Index = uint32(failpoint.ChooseValue(failpoint.IndexOffByOne, index, index+1))
	return key, nil
}

func readHint(c *call) viewer.Hint {
	header := c.request.Header
	lists := slices.Concat(c.query["CMCD"], header["Cmcd-Request"], header["Cmcd-Session"], header["Cmcd-Status"])
	return viewer.ParseCMCD(strings.Join(lists, ","))
}

// fetchSegment reads a segment from the store, and holds the request while the segment is missing.
func (s *server) fetchSegment(c *call, title *storeview.Title, key segment.Key) (*storeview.Object, error) {
	var heldAt time.Time
	object, err := title.Fetch(c.getContext(), key, func() error {
		if err := s.demandSegment(c, key); err != nil {
			return err
		}
		heldAt = time.Now()
		if c.session.Name != "" && title.HasFailures() {
			// If the session's windows already covered key, its failure may have come before this request.
			s.Sessions.UseViewer(c.session, func(now time.Duration, v *viewer.Viewer) { v.RestateDemand(now) })
		}
		return nil
	})
	if heldAt.IsZero() {
		return object, err
	}
	if err == nil {
		wait := time.Since(heldAt)
		s.counters.encodeWait.Observe(wait.Seconds())
		c.writer.Header()["Server-Timing"] = []string{"encode-wait;dur=" + strconv.FormatFloat(1000*wait.Seconds(), 'f', 1, 64)}
	}
	return object, s.explainWorkerFailure(c, key.Title.Version, err)
}

// demandSegment checks that the missing segment at key can be encoded, and makes the call demand for it.
func (s *server) demandSegment(c *call, key segment.Key) error {
	manifest, _, err := s.findTrack(c, key)
	if err != nil {
		return err
	}
	if key.Index >= manifest.SegmentCount() {
		return problem.Errorf(codeSegmentNotFound,
			"segment index is %d, expected 0 to %d in title %q", key.Index, manifest.SegmentCount()-1, c.titleID)
	}
	title, err := s.Titles.RequireCurrentVersion(c.getContext(), c.titleID, key.Title.Version)
	if err != nil {
		return err
	}
	return s.holdRequest(c, viewer.NewTitle(title, manifest.Manifest), key)
}

func (s *server) getInitSegment(c *call) error {
	key, err := parseTrackPath(c)
	if err != nil {
		return err
	}
	manifest, track, err := s.findTrack(c, key)
	if err != nil {
		return err
	}
	if len(track.InitSegment) == 0 {
		return problem.Errorf(codeSegmentNotFound, "track %s of title %q has no initialization segment", key.Track, c.titleID)
	}
	return s.writeObject(c, key.Track, storeview.NewObject(
		storeclient.Object{Data: track.InitSegment, Digest: segment.ComputeDigest(track.InitSegment), IsSealed: manifest.IsSealed}))
}
