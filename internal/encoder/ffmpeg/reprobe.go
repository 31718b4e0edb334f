package ffmpeg

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"math"
	"slices"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/fmp4"
	"github.com/dimora/playhead/internal/segment"
)

// AdoptSettings implements encoder.Reprober.
func (e *Encoder) AdoptSettings(stored *segment.Manifest) encoder.Encoder {
	prober := *e
	// A version without an original can gain one under the current limit.
	prober.usesBFrames, prober.copyLimits.AudioBitsPerSecond = false, 0
	if prober.copyLimits.Stored = stored; len(stored.Original.Tracks) > 0 {
		prober.copyLimits.VideoBitsPerSecond = math.MaxInt32
	}
	for _, track := range stored.Tracks {
		if track.Track.Kind() == segment.KindVideo {
			prober.usesBFrames = fmp4.HasEditList(track.InitSegment)
		} else if track.CopiesPackets {
			prober.copyLimits.AudioBitsPerSecond = max(prober.copyLimits.AudioBitsPerSecond, track.BitsPerSecond)
		}
	}
	return &prober
}

// ExcludeUnreplaceableCopies implements encoder.Reprober.
func (e *Encoder) ExcludeUnreplaceableCopies() encoder.Encoder {
	prober := *e
	prober.copyLimits.NeedsReplacements = true
	return &prober
}

// CompareOutput implements encoder.Reprober.
func (e *Encoder) CompareOutput(ctx context.Context, job encoder.Job, probe *encoder.Probe) error {
	stored, storedErr := reader.DecodeTitleData(job.Manifest)
	probed, err := reader.DecodeTitleData(probe.Manifest)
	if err := cmp.Or(storedErr, err); err != nil {
		return err
	}
	probe.WasIncomplete = len(stored.UnreadRanges) > 0
	if err := reader.CheckUnreadRanges(ctx, job.File, stored.UnreadRanges); err != nil {
		return err
	}
	probe.AddsPacketIndex = stored.MPEG == nil && probed.MPEG != nil || stored.MXF == nil && probed.MXF != nil
	// Segments of c36299b were published before their audits.
	if !job.Manifest.IsOutdated() && !job.Manifest.NeedsIndex {
		if stored, err = e.addAwaitedFindings(ctx, job, stored, &probed); err != nil {
			return err
		}
	}
	if stored.Remux != nil && probed.Remux != nil {
		stored.Remux.AdoptAddedTracks(job.Manifest, probed.Remux)
	}
	if err := encoder.CompareFields(stored, probed); err != nil {
		return err
	}
	var storedCues [][]byte
	for _, number := range stored.SidecarPages {
		cues, err := job.LoadIndexPage(ctx, number)
		if err != nil {
			return err
		}
		storedCues = append(storedCues, cues)
	}
	// The tracks of the sidecars are the last ones. All segments of one must come from the same cues.
	storedTracks, tracks := job.Manifest.Tracks[len(job.Manifest.Tracks)-len(storedCues):], probe.Manifest.Tracks
	embeddedCount := len(tracks) - len(probed.SidecarPages)
	probe.HasStaleSubtitles = encoder.CompareFields(storedTracks, tracks[embeddedCount:]) != nil ||
		!slices.EqualFunc(storedCues, probed.SidecarPages, func(cues []byte, number uint32) bool {
			return bytes.Equal(cues, probe.IndexPages[number])
		})
	if !probe.HasStaleSubtitles {
		return nil
	}
	probe.Manifest.Tracks, probed.SidecarPages = slices.Concat(tracks[:embeddedCount], storedTracks), nil
	for _, cues := range storedCues {
		probed.SidecarPages = append(probed.SidecarPages, (*container.Pages)(&probe.IndexPages).AddPages(cues))
	}
	probe.Manifest.EncoderData, err = json.Marshal(probed)
	return err
}
