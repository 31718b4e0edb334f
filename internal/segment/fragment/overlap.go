package fragment

import (
	"bytes"

	"github.com/Eyevinn/mp4ff/mp4"
)

// BuildOverlapping is Build for samples whose durations differ from the distances of their decode times. It starts a track
// fragment at each such sample, and ends with an empty one at the end of the segment: see journal/original-codecs.md.
func BuildOverlapping(index uint32, samples []mp4.FullSample) ([]byte, error) {
	built, header := mp4.NewFragment(), &mp4.MoofBox{}
	_ = header.AddChild(mp4.CreateMfhd(index + 1)) // AddChild fails for no box that is added here.
	built.AddChild(header)
	built.AddChild(&mp4.MdatBox{})
	addTrackFragment := func(decodeTime uint64) *mp4.TrafBox {
		track := &mp4.TrafBox{}
		_, _, _ = track.AddChild(mp4.CreateTfhd(trackID)), track.AddChild(mp4.CreateTfdt(decodeTime)), header.AddChild(track)
		return track
	}
	var run *mp4.TrunBox
	end := samples[0].DecodeTime
	for offset, sample := range samples {
		if offset == 0 || sample.DecodeTime != samples[offset-1].DecodeTime+uint64(samples[offset-1].Dur) {
			run = mp4.CreateTrun(uint32(offset))
			_ = addTrackFragment(sample.DecodeTime).AddChild(run)
		}
		run.AddSample(sample.Sample)
		end += uint64(sample.Dur)
		built.Mdat.AddSampleData(sample.Data)
	}
	addTrackFragment(end)
	var encoded bytes.Buffer
	err := built.Encode(&encoded)
	return encoded.Bytes(), err
}
