package remux

import (
	"slices"

	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/media/audioframes"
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
		pictures[offset] = picture{data: sample.Data, ticks: sample.PresentationTime() - p.Video.DelayTicks, isIDR: sample.IsSync()}
	}
	// Firefox configures a new decoder with only the in-band parameter sets, and keeps it for the copied segments that follow.
	pictures[0].data = h264.InsertParameterSets(pictures[0].data, p.Video.ParameterSets)
	return fragment.Build(index, p.Video.buildSamples(pictures, start, end))
}

// MayBeReplacement reports whether stored, a segment of a copied track whose packets would not play, can be an encoded one.
func (p *Plan) MayBeReplacement(track segment.Track, stored []byte) bool {
	samples, err := fragment.ParseSamples(stored)
	if err != nil || len(samples) == 0 {
		return false
	} else if track == segment.TrackOriginal {
		sets := h264.NewParameterSets(p.Video.ParameterSets)
		sets.AddPacket(samples[0].Data)
		return sets.FindUnusedID() != p.FindUnusedParameterID()
	}
	channelCount := p.Audio[track.ToEncoded().Ordinal()].ChannelCount
	return !slices.ContainsFunc(samples, func(sample mp4.FullSample) bool {
		return audioframes.InferChannelConfiguration(sample.Data, channelCount) != channelCount
	})
}
