package transcode

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/media/fmp4"
	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// inBandParameterID differs from the ID in init segments, so that a decoder keeps the headers of both.
	inBandParameterID     = 1
	maxForeignHeaderCount = 1024
)

// ErrForeignHeaders means that a player could not decode the output of x264.
var ErrForeignHeaders = errors.New("the SPS or PPS of the track differs from its init segment")

// HeaderCache holds the init segments that another version of x264 made. Segments for
// them carry their own SPS and PPS, so they play between the stored ones.
type HeaderCache struct {
	foreign *otter.Cache[string, struct{}]
}

// NewHeaderCache returns an empty cache.
func NewHeaderCache() *HeaderCache {
	return &HeaderCache{foreign: otter.Must(&otter.Options[string, struct{}]{MaximumSize: maxForeignHeaderCount})}
}

func (c *HeaderCache) isForeign(initSegment []byte) bool {
	_, isFound := c.foreign.GetIfPresent(string(initSegment))
	return isFound
}

func (c *HeaderCache) addForeign(initSegment []byte) { c.foreign.Set(string(initSegment), struct{}{}) }

// formatHeaderParameters returns a suffix for x264-params.
func (j *Job) formatHeaderParameters() string {
	if j.hasInBandHeaders {
		return cmp.Or(j.replacementParameters, formatInBandParameters(inBandParameterID))
	}
	return ""
}

func formatInBandParameters(parameterID int) string {
	return fmt.Sprint(":repeat-headers=1:sps-id=", parameterID)
}

// checkHeaders checks that a player has the SPS and PPS of an AVC configuration record when it decodes keyframe.
func (j *Job) checkHeaders(configuration, keyframe []byte) error {
	record, err := avc.DecodeAVCDecConfRec(configuration)
	if err != nil {
		return fmt.Errorf("parse the AVC configuration record: %w", err)
	}
	carrier := j.getTrackInfo().InitSegment
	if j.hasInBandHeaders {
		if carrier = keyframe; !j.Track.IsCopied() && !hasPictureSize(j.getTrackInfo()) {
			return ErrForeignHeaders
		}
	}
	for _, header := range slices.Concat(record.SPSnalus, record.PPSnalus) {
		if !bytes.Contains(carrier, header) {
			return ErrForeignHeaders
		}
	}
	return nil
}

// addInitHeaders adds the SPS and PPS of the init segment to each keyframe that has others. Firefox configures
// a new decoder with only the in-band parameter sets, and keeps it for the stored segments that follow.
func (j *Job) addInitHeaders(samples []fmp4.Sample) error {
	if !j.hasInBandHeaders || j.Track.IsCopied() {
		return nil // remux.Plan.BuildReplacement adds those of an original.
	}
	file, err := mp4.DecodeFile(bytes.NewReader(j.getTrackInfo().InitSegment))
	if err != nil {
		return fmt.Errorf("parse the init segment: %w", err)
	}
	record := file.Moov.Trak.Mdia.Minf.Stbl.Stsd.AvcX.AvcC
	for index, sample := range samples {
		if sample.IsKeyframe {
			samples[index].Data = h264.InsertParameterSets(sample.Data, slices.Concat(record.SPSnalus, record.PPSnalus))
		}
	}
	return nil
}

// hasPictureSize reports whether the init segment of track, from which players take the size, states that of track.
func hasPictureSize(track *segment.TrackInfo) bool {
	file, err := mp4.DecodeFile(bytes.NewReader(track.InitSegment))
	return err == nil && int(file.Moov.Trak.Tkhd.Width>>16) == track.Width && int(file.Moov.Trak.Tkhd.Height>>16) == track.Height
}
