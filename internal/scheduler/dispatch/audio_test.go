package dispatch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

func TestCopiedAudioIsClaimedOnlyIfItsVideoDoesNotPublishIt(t *testing.T) {
	audio := segment.NewTrack(segment.KindAudio, 0)
	together, separate := [][]segment.Track{{segment.Track720p, audio}}, [][]segment.Track{{audio}, {segment.Track720p}}
	for name, test := range map[string]struct {
		demands                            [][]segment.Track
		isCopied, publishesAudio, isShared bool
	}{
		"one demand":     {together, true, true, true},
		"stock player":   {separate, true, true, true},
		"the copy fails": {together, true, false, false},
		"encoded audio":  {together, false, true, false},
		"no video":       {separate[:1], true, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			h, stated := newSchedulerHarness(t, dispatch.Config{}), newDemand("a", 0, demand.TierCount)
			stated.Session, stated.CopiesAudio = demand.Session{ID: 1, Stage: demand.Playing, State: demand.Admitted}, test.isCopied
			for offset, tracks := range test.demands {
				stated.Tracks = tracks
				h.stateDemand(demand.ID(1+offset), stated)
			}
			var demanded, published segment.IndexSet
			var audioClaims []claim.Claim
			for claims := h.requestClaims(1); len(claims) > 0; claims = h.requestClaims(1) {
				granted := claims[0]
				if granted.Track == audio {
					audioClaims = append(audioClaims, granted)
					published.AddRange(granted.Segments)
				}
				for index := granted.AudioSegments.Start; index < granted.AudioSegments.End && test.publishesAudio; index++ {
					require.False(t, published.Contains(index))
					published.Add(index)
					entry := model.Entry{Key: granted.Title.Key(granted.AudioTrack, index)}
					h.ApplyStoreEvent(h.now, model.Event{Kind: model.EventReady, Title: granted.Title.TitleVersion, Entry: entry})
				}
				h.completeClaim(granted, segment.Duration/20)
			}
			for _, window := range stated.Windows {
				demanded.AddRange(window.Range)
			}
			require.Equal(t, demanded, published)
			if test.isShared {
				require.LessOrEqual(t, countSegments(audioClaims), stated.Windows[0].Len())
			} else {
				require.Equal(t, demanded[0].Len(), countSegments(audioClaims))
			}
		})
	}
}
