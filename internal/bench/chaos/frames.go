package chaos

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/checker"
	"github.com/dimora/playhead/internal/bench/framecode"
	"github.com/dimora/playhead/internal/bench/history"
	"github.com/dimora/playhead/internal/segment"
)

// DecodedSegmentsCounter is the key of checker.Result.Counters for the distinct bodies whose frames were verified.
const DecodedSegmentsCounter = "decoded_segments"

var mediaPathPattern = regexp.MustCompile(`^/v1/titles/(\d+)[^/]+/\w+/([^/]+)/(?:init\.mp4|(\d+)\.m4s)$`)

// videoTrack is a track of all titles that link to one video.
type videoTrack struct {
	video framecode.Video
	name  string
}

// frameChecker keeps each distinct body that any client receives, and decodes them after the run.
type frameChecker struct {
	mutex        sync.Mutex
	initSegments map[videoTrack][]byte
	// layers holds bodies by index. Different bodies of one index are in different layers.
	layers map[videoTrack][]map[uint32][]byte
}

func newFrameChecker() *frameChecker {
	return &frameChecker{initSegments: map[videoTrack][]byte{}, layers: map[videoTrack][]map[uint32][]byte{}}
}

// recordingTransport passes whole segments of generated titles to a frameChecker.
type recordingTransport struct {
	Transport http.RoundTripper
	frames    *frameChecker
}

func (t recordingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	match := mediaPathPattern.FindStringSubmatch(request.URL.Path)
	if err != nil || match == nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	body, err := bufferBody(response)
	if err != nil {
		return nil, err
	}
	titleNumber, _ := strconv.Atoi(match[1])
	t.frames.addBody(videoTrack{video: describeVideo(titleNumber), name: match[2]}, match[3], body)
	return response, nil
}

// addBody takes an empty indexText for the init segment.
func (f *frameChecker) addBody(track videoTrack, indexText string, body []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index, err := strconv.ParseUint(indexText, 10, 32)
	if err != nil {
		f.initSegments[track] = body
		return
	}
	offset := slices.IndexFunc(f.layers[track], func(layer map[uint32][]byte) bool {
		return layer[uint32(index)] == nil || bytes.Equal(layer[uint32(index)], body)
	})
	if offset < 0 {
		f.layers[track] = append(f.layers[track], map[uint32][]byte{uint32(index): body})
	} else {
		f.layers[track][offset][uint32(index)] = body
	}
}

// verifyFrames records a violation of P2 for each layer that has a wrong frame. No client may be active.
func (f *frameChecker) verifyFrames(ctx context.Context, recorded *history.Writer) {
	var decoders sync.WaitGroup
	start, segmentCount := time.Now(), 0
	for track, layers := range f.layers {
		for _, layer := range layers {
			segmentCount += len(layer)
		}
		decoders.Go(func() {
			fetched := framecode.Track{
				InitSegment: f.initSegments[track], IsAudio: strings.Contains(track.name, "audio"),
				IsOriginal: strings.HasPrefix(track.name, segment.TrackOriginal.String()),
			}
			for _, fetched.Segments = range layers {
				if err := track.video.VerifyTrack(ctx, fetched); err != nil {
					recorded.WriteFailure(checker.Integrity, fmt.Errorf("track %s of video %d: %w", track.name, track.video.Number, err))
				}
			}
		})
	}
	decoders.Wait()
	if segmentCount > 0 {
		recorded.WriteEvent(history.Event{
			Interval: history.NewInterval(start, start),
			Sample:   &history.Sample{Node: "clients", Counters: map[string]float64{DecodedSegmentsCounter: float64(segmentCount)}},
		})
	}
}

// fetchInitSegments passes the init segment of each track of each video through the recording transport.
func (r *run) fetchInitSegments(ctx context.Context) error {
	gateway := r.gateways.ListClients()[0]
	for number := range mediaFormats {
		title, err := gateway.GetTitle(ctx, formatMediaTitleID(number))
		if err != nil {
			return err
		}
		if title.Original == nil {
			return fmt.Errorf("title %s has no original", title.ID)
		}
		copies := slices.Concat([]client.Track{title.Original.Track}, title.Original.AudioTracks)
		for _, track := range slices.Concat(title.Renditions, title.AudioTracks, copies) {
			if _, err := gateway.GetSegment(ctx, client.SegmentRequest{URL: track.InitURL}); err != nil {
				return err
			}
		}
	}
	return nil
}
