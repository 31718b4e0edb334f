package load

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/segment"
)

// Test media has one sample each second.
const testTimescale = 1000

var idrFrame, nonIDRFrame = []byte{0, 0, 0, 2, 0x65, 0}, []byte{0, 0, 0, 2, 0x41, 0}

func buildInitSegment(t testing.TB, mediaType string) []byte {
	var encoded strings.Builder
	init := mp4.CreateEmptyInit()
	init.AddEmptyTrack(testTimescale, mediaType, "und")
	require.NoError(t, init.Encode(&encoded))
	return []byte(encoded.String())
}

func buildMediaSegment(t testing.TB, startSeconds int, frames ...[]byte) []byte {
	var encoded strings.Builder
	fragment, err := mp4.CreateFragment(1, 1)
	require.NoError(t, err)
	for _, frame := range frames {
		sample := mp4.NewSample(mp4.SyncSampleFlags, testTimescale, uint32(len(frame)), 0)
		fragment.AddFullSample(mp4.FullSample{Sample: sample, DecodeTime: uint64(startSeconds * testTimescale), Data: frame})
	}
	require.NoError(t, fragment.Encode(&encoded))
	return []byte(encoded.String())
}

func TestVerifyMediaDetectsEachFault(t *testing.T) {
	initSegment, correct := buildInitSegment(t, "video"), buildMediaSegment(t, 6, idrFrame, nonIDRFrame)
	require.NoError(t, verifyMedia(initSegment, correct, newGridExtent(3, false)))
	require.NoError(t, verifyMedia(initSegment, buildMediaSegment(t, 6, idrFrame), newGridExtent(3, true)))
	for expected, body := range map[string][]byte{
		"covers 7.000 s to 8.000 s": buildMediaSegment(t, 7, idrFrame),
		"covers 5.000 s to 8.000 s": buildMediaSegment(t, 5, idrFrame, idrFrame, idrFrame),
		"covers 6.000 s to 7.000 s": buildMediaSegment(t, 6, idrFrame),
		"covers 6.000 s to 9.000 s": buildMediaSegment(t, 6, idrFrame, idrFrame, idrFrame),
		"sample 1 has decode time":  append(buildMediaSegment(t, 6, idrFrame), buildMediaSegment(t, 6, idrFrame)...),
		"IDR frame":                 buildMediaSegment(t, 6, nonIDRFrame, idrFrame),
		"sample 1: ":                buildMediaSegment(t, 6, idrFrame, idrFrame[:5]),
		"sync sample":               nil,
		"malformed fMP4":            correct[:len(correct)-1],
	} {
		require.ErrorContains(t, verifyMedia(initSegment, body, newGridExtent(3, false)), expected)
	}
}

func FuzzVerifyMediaAcceptsAtMostOneIndex(f *testing.F) {
	initSegment := buildInitSegment(f, "video")
	f.Add(buildMediaSegment(f, 6, idrFrame, nonIDRFrame))
	f.Fuzz(func(t *testing.T, body []byte) {
		if verifyMedia(initSegment, body, newGridExtent(3, false)) == nil {
			require.Error(t, verifyMedia(initSegment, body, newGridExtent(1<<30, false)))
		}
	})
}

// replayRealTitle plays a calibrated title whose probe takes 0.5 s, video 1 s and audio 1.25 s. It seeks once.
func replayRealTitle(t *testing.T, audioOffsetSeconds int) (result *report.Report) {
	describeTrack := func(name, mediaType string) []client.Track {
		return []client.Track{{
			Name: name, SegmentURLTemplate: "/" + mediaType + "/{index}", InitURL: "/" + mediaType + "/-1", IsDefault: true,
		}}
	}
	cluster := testCluster{intercept: func(response http.ResponseWriter, request *http.Request) (bool, error) {
		if request.URL.Path == "/v1/titles/film" {
			time.Sleep(500 * time.Millisecond)
			return true, json.NewEncoder(response).Encode(
				client.Title{Renditions: describeTrack("720p", "video"), AudioTracks: describeTrack("audio-0", "audio")})
		}
		var mediaType string
		var index int
		if count, _ := fmt.Sscanf(request.URL.Path, "/%5s/%d", &mediaType, &index); count < 2 {
			return false, nil
		}
		body := buildInitSegment(t, mediaType)
		if index >= 0 && mediaType == "video" {
			time.Sleep(time.Second)
			body = buildMediaSegment(t, 2*index, idrFrame, nonIDRFrame)
		} else if index >= 0 {
			time.Sleep(1250 * time.Millisecond)
			response.Header().Set("Server-Timing", "encode-wait;dur=1250")
			body = buildMediaSegment(t, 2*index+audioOffsetSeconds, []byte{1}, []byte{2})
		}
		response.Header().Set("ETag", `"`+segment.ComputeDigest(body).String()+`"`)
		_, err := response.Write(body)
		return true, err
	}}
	synctest.Test(t, func(t *testing.T) {
		replayed, err := trace.Read(strings.NewReader(`{"at_s": 2, "viewer": 1, "title": "film"}
			{"at_s": 4, "viewer": 1, "position_s": 100}
			{"at_s": 9, "viewer": 1, "end": "close"}`))
		require.NoError(t, err)
		replayed.Titles[0].Duration, replayed.Titles[0].Cost = time.Hour, &trace.Cost{EncodeRatios: []float64{0.25, 0.75}}
		measured, err := Run(t.Context(), Config{
			Trace: replayed, Gateways: cluster.openGateways(t), Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		result = report.Build(replayed, measured)
	})
	return result
}

func TestWaitsOfRealTitleIncludeProbeAndAudio(t *testing.T) {
	result := replayRealTitle(t, 0)
	require.Empty(t, result.Violations)
	var waits []string
	for _, wait := range result.SlowestWaits {
		waits = append(waits, fmt.Sprint(wait.Cause, " ", wait.WaitSeconds, wait.TitleSeconds, wait.VideoSeconds))
	}
	const play, seek = "play 1.75 0.5 1.5", "seek 1.25 0 1"
	require.Equal(t, []string{play, play, play, seek, seek, seek, "playback 1.25 0 1"}, waits)
	require.EqualValues(t, 7, result.ColdMustWait.Count)
	require.InDelta(t, 5*1.5, result.EncodedCostSeconds, 1e-9)
}

func TestWrongAudioIsViolationAndNeverPlays(t *testing.T) {
	result := replayRealTitle(t, 2)
	require.Contains(t, result.Violations[0], "film/audio-0/")
	require.EqualValues(t, 3, result.MustLateCount)
}
