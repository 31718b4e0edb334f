package executor

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// trackRemuxer returns the name of each track as its segment, and failure for failingTrack.
type trackRemuxer struct {
	fake.Encoder
	failingTrack segment.Track
	failure      error
}

func (r trackRemuxer) Remux(_ context.Context, job encoder.Job) ([]byte, error) {
	if job.Track == r.failingTrack {
		return nil, r.failure
	}
	return []byte(job.Track.String()), nil
}

var pairedAudio = segment.NewTrack(segment.KindAudio, 0).ToCopied()

// startPairWorker returns the track of the pairs of testTitle, and a function that requests the first one.
func startPairWorker(
	t *testing.T, store *restorableStore, config Config,
) (segment.Track, func(storedDigests ...[]byte) (*workerpb.RemuxResponse, error)) {
	manifest := describeTestTitle(t)
	manifest.Original = segment.Original{
		Tracks: []segment.TrackInfo{{Track: segment.TrackOriginal}, {Track: pairedAudio}}, PairedAudio: pairedAudio,
	}
	store.storeManifest(t, manifest, 0, segment.ProbeRevision)
	config.Catalog, config.Profile, config.Store = struct{ source.Catalog }{fake.Catalog{}}, testProfile, store
	executor, track := New(config), manifest.FindStoredTrack(pairedAudio)
	t.Cleanup(executor.Close)
	return track, func(storedDigests ...[]byte) (*workerpb.RemuxResponse, error) {
		return executor.Remux(t.Context(),
			&workerpb.RemuxRequest{Title: schedulerpb.EncodeTitleRef(testTitle), Track: uint32(track), StoredDigests: storedDigests}, nil)
	}
}

func TestPairIsOneObjectThatCanBeRebuilt(t *testing.T) {
	for _, storesOnlyDigests := range []bool{false, true} {
		store := newRestorableStore()
		track, remuxPair := startPairWorker(t, store, Config{Encoder: trackRemuxer{}, StoresOnlyDigests: storesOnlyDigests})
		response, err := remuxPair()
		require.NoError(t, err)
		require.True(t, response.GetIsCommitted())
		copies, err := segment.DecodeCopies(track, []byte(store.getText(t, track)), segment.Digest{})
		require.NoError(t, err)
		for offset, member := range track.ListMembers() {
			expected := segment.Copy{Data: []byte(member.String()), Digest: segment.ComputeDigest([]byte(member.String()))}
			require.Equal(t, expected.Data, response.GetSegments()[offset])
			if storesOnlyDigests {
				expected.Data = nil
			}
			require.Equal(t, expected, copies[offset])
			require.Empty(t, store.getText(t, member))
		}
		rebuilt, err := remuxPair(response.GetDigests()...)
		require.NoError(t, err)
		require.Equal(t, response.GetSegments(), rebuilt.GetSegments())
		_, err = remuxPair(slices.Repeat(response.GetDigests()[:1], 2)...)
		require.Equal(t, problem.SourceUnavailable, problem.GetCode(err))
	}
}

func TestPairIsSplitOnlyIfItsPacketsCannotBeCopied(t *testing.T) {
	for failure, isSplit := range map[error]bool{
		media.ErrNeedsEncode: true, problem.Errorf(problem.SourceDamaged, "damage"): true,
		problem.Errorf(problem.SourceUnavailable, "outage"): false,
	} {
		for _, failingTrack := range []segment.Track{segment.TrackOriginal, pairedAudio} {
			store := newRestorableStore()
			track, remuxPair := startPairWorker(t, store, Config{Encoder: trackRemuxer{failingTrack: failingTrack, failure: failure}})
			response, err := remuxPair()
			require.Equal(t, isSplit, err == nil, err)
			require.Empty(t, response.GetSegments())
			expected := map[bool]string{true: string(segment.EncodeDigestRecord())}[isSplit]
			require.Equal(t, expected, store.getText(t, track))
			require.Equal(t, expected, store.getText(t, track.ToSplit()))
		}
	}
}

func TestUnconfirmedDamageSplitsNoPair(t *testing.T) {
	damage := problem.Errorf(problem.SourceDamaged, "damage")
	executor := New(Config{Encoder: trackRemuxer{failingTrack: pairedAudio, failure: damage}})
	t.Cleanup(executor.Close)
	_, err := executor.buildCopies(t.Context(), encoder.Job{}, []segment.Track{segment.TrackOriginal, pairedAudio}, true)
	require.Equal(t, problem.SourceDamaged, problem.GetCode(err))
}
