package remux

import (
	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/segment/fragment"
)

// FindUnusedParameterID returns an ID with which a replacement leaves the SPS and PPSs of the init segment in effect.
func (p *Plan) FindUnusedParameterID() int {
	return h264.NewParameterSets(p.Video.ParameterSets).FindUnusedID()
}

// BuildReplacement returns the video segment at index, from a fragment with its frames encoded at the track's nominal rate.
func (p *Plan) BuildReplacement(source *Source, track *segment.TrackInfo, index uint32, encoded []byte) ([]byte, error) {
	samples, err := fragment.ParseSamples(encoded)
	if err != nil {
		return nil, err
	}
	start, end := p.Video.findBounds(source, track.Starts, int(index))
	pictures := make([]picture, len(samples))
	for offset, sample := range samples {
		ticks := sample.PresentationTime() - p.Video.DelayTicks
		pictures[offset] = picture{data: sample.Data, ticks: ticks, isKeyframe: sample.IsSync()}
	}
	// Firefox configures a new decoder with only the in-band parameter sets, and keeps it for the copied segments that follow.
	pictures[0].data = h264.InsertParameterSets(pictures[0].data, p.Video.ParameterSets)
	return p.Video.buildFragment(index, p.Video.buildSamples(pictures, start, end, modeChecked), nil)
}
