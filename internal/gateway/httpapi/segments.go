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
	"github.com/dimora/playhead/internal/gateway/titles"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/stage"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// observeSegmentRequest returns the key that the URL names, and reports the request to its session.
func (s *server) observeSegmentRequest(c *call) (segment.Key, error) {
	key, err := s.parseSegmentPath(c)
	hint := readHint(c)
	if err := cmp.Or(err, c.selectSession(cmp.Or(c.query.Get("session"), hint.SessionID))); err != nil {
		return key, err
	}
	s.observeSubtitleRequest(c, key)
	if key.Track.IsCopied() {
		s.useViewer(c, func(now time.Duration, v *viewer.Viewer) { v.ObserveCopiedRequest(now, c.titleID, key) })
	} else if !key.Track.IsAligned() {
		s.observeRequest(c, key, 0, hint)
	}
	return key, nil
}

func (s *server) getSegment(c *call) error {
	key, err := s.observeSegmentRequest(c)
	if err != nil {
		return err
	}
	if err := s.requireStartedSession(c); err != nil {
		return err
	}
	if err := s.requireIndexUnlessReady(c, &key); err != nil {
		return err
	}
	// A session is admitted even for a cached segment, because it needs the next ones too.
	if c.session.Name != "" {
		if err := s.requireRemuxAdmission(c, key); err != nil {
			return err
		}
	}
	title := s.View.AcquireTitle(c.titleID, key.Title)
	defer title.Release()
	defer c.endTracking()
	c.trace.EnterStage(stage.Fetch)
	if err := s.waitForLink(c, key); err != nil {
		return err
	}
	object, err := s.fetchSegment(c, title, key)
	if err != nil {
		if !c.heldAt.IsZero() || key.Track.IsCopied() {
			err = s.explainWorkerFailure(c, key.Title.Version, err)
		}
		return err
	}
	if !c.heldAt.IsZero() {
		wait := time.Since(c.heldAt)
		s.counters.encodeWait.Observe(wait.Seconds())
		c.writer.Header()["Server-Timing"] = []string{"encode-wait;dur=" + strconv.FormatFloat(1000*wait.Seconds(), 'f', 1, 64)}
	}
	s.reportThroughput(c, time.Since(c.startedAt), key, len(object.Data))
	c.trace.EnterStage(stage.Send)
	return s.writeObject(c, key, object)
}

// reportThroughput sets the estimate of Common Media Server Data (CTA-5006), which Shaka averages with its own.
// A ciphertext has none, because a cache would pass it to other viewers.
func (s *server) reportThroughput(c *call, wait time.Duration, key segment.Key, byteCount int) {
	s.useViewer(c, func(now time.Duration, v *viewer.Viewer) {
		if bitsPerSecond, isStock := v.ObserveResponse(now, wait, key, byteCount); isStock && c.deliveryKey == nil {
			value := `"playhead"` // Without a parameter, it withdraws the previous estimate.
			if bitsPerSecond > 0 {
				value += ";etp=" + strconv.Itoa(int(bitsPerSecond/1000))
			}
			c.writer.Header()["Cmsd-Dynamic"] = []string{value}
		}
	})
}

// parseSegmentPath reads the file name INDEX.EXTENSION, or INDEX.KEY_ID.EXTENSION of a ciphertext.
func (s *server) parseSegmentPath(c *call) (segment.Key, error) {
	key, err := parseTrackPath(c)
	if err != nil {
		return key, err
	}
	file, extension := c.request.PathValue("file"), playlist.GetSegmentExtension(key.Track)
	digits, hasExtension := strings.CutSuffix(file, extension)
	digits, keyID, isEncrypted := strings.Cut(digits, ".")
	index, err := strconv.ParseUint(digits, 10, 28)
	if err != nil || !hasExtension {
		return key, problem.Errorf(codeSegmentNotFound, "%.40q is not the index of a segment followed by %s", file, extension)
	}
	if isEncrypted {
		err = s.selectDeliveryKey(c, key, keyID)
	}
	key.Index = uint32(failpoint.ChooseValue(failpoint.IndexOffByOne, index, index+1))
	return key, err
}

func readHint(c *call) viewer.Hint {
	header := c.request.Header
	lists := slices.Concat(c.query["CMCD"], header["Cmcd-Request"], header["Cmcd-Session"], header["Cmcd-Status"])
	return viewer.ParseCMCD(strings.Join(lists, ","))
}

// fetchSegment returns the segment at key, and holds the request while it is missing.
func (s *server) fetchSegment(c *call, title *storeview.Title, key segment.Key) (*storeview.Object, error) {
	if key.Track.IsAligned() {
		return s.joinAlignedSegment(c, title, key)
	}
	if object := title.GetCached(key); object != nil {
		return object, nil
	} else if key.Track.IsCopied() {
		if err := s.requireRemuxAdmission(c, key); err != nil {
			return nil, err
		}
		return s.fetchCopiedSegment(c, title, key)
	}
	var requested storeview.ByteRange
	if c.deliveryKey == nil {
		requested = parsePlainRange(c.request)
	}
	return title.FetchRange(c.getContext(), key, requested, func() error { return s.demandSegments(c, title, key, 0) })
}

// observeRequest tells the call's session that it requests the encoded segment at key and the extraCount after it.
func (s *server) observeRequest(c *call, key segment.Key, extraCount uint32, hint viewer.Hint) {
	s.useViewer(c, func(now time.Duration, v *viewer.Viewer) { v.ObserveJoinedRequest(now, key, extraCount, hint) })
}

// findSegment is findTrack, and also checks the index of key.
func (s *server) findSegment(c *call, key segment.Key) (titles.Manifest, *segment.TrackInfo, error) {
	manifest, track, err := s.findTrack(c, key)
	if err != nil {
		return manifest, nil, err
	}
	if count := manifest.GetTimeline(track).CountSegments(); key.Index >= count {
		err = problem.Errorf(codeSegmentNotFound, "segment index is %d, expected 0 to %d in title %q", key.Index, count-1, c.titleID)
	}
	return manifest, track, err
}

// demandSegments checks that the segment at key can be encoded, and makes the call demand for it and the extraCount after it.
func (s *server) demandSegments(c *call, readiness *storeview.Title, key segment.Key, extraCount uint32) error {
	manifest, _, err := s.findSegment(c, key)
	if err := cmp.Or(err, s.requireLatestEpoch(c)); err != nil {
		return err
	}
	title, err := s.Titles.RequireCurrentVersion(c.getContext(), c.titleID, key.Title.Version)
	if err != nil {
		return err
	}
	if err := s.holdRequest(c, viewer.NewTitle(title, manifest.Manifest), key, extraCount); err != nil {
		return err
	}
	if c.heldAt = time.Now(); c.session.Name == "" {
		return nil
	}
	s.refuseWhileWaiting(c.getContext(), c.cancel, c.session)
	if readiness.HasFailures() {
		// If the session's windows already covered key, its failure may have come before this request.
		s.Sessions.UseViewer(c.session, func(now time.Duration, v *viewer.Viewer) { v.RestateDemand(now) })
	}
	return nil
}

func (s *server) getInitSegment(c *call) error {
	key, err := parseTrackPath(c)
	if err != nil {
		return err
	} else if err := s.requireIndexUnlessReady(c, nil); err != nil {
		return err
	}
	manifest, track, err := s.findTrack(c, key)
	if err != nil {
		return err
	}
	if len(track.InitSegment) == 0 {
		return problem.Errorf(codeSegmentNotFound, "track %s of title %q has no initialization segment", key.Track, c.titleID)
	}
	return s.writeObject(c, key, storeview.NewObject(storeclient.Object{
		Data: track.InitSegment, Digest: segment.ComputeDigest(track.InitSegment), IsSealed: manifest.IsSealed, Epochs: manifest.Epochs,
	}))
}
