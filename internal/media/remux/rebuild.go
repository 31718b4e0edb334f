package remux

import (
	"slices"

	"github.com/Eyevinn/mp4ff/avc"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// copyMode selects how BuildSegment treats the packets of the source.
type copyMode int

const (
	// modeChecked refuses packets that would not play.
	modeChecked copyMode = iota
	// modeUnchecked yields the same bytes, without the checks that some releases have lacked.
	modeUnchecked
	// modeDeclaredRate is modeUnchecked of release 15d1f199, which noticed no change of an AAC sample rate.
	modeDeclaredRate
	// modeVerbatim is that of release f3079a9, which repaired neither packets nor timestamps.
	modeVerbatim
)

// RebuildSegment is BuildSegment for a segment whose digest any release has stored. It returns
// the first result that isStored accepts, or nil. That test replaces the checks of whether the packets play.
func (p *Plan) RebuildSegment(
	source Source, manifest *segment.Manifest, track *segment.TrackInfo, index uint32, isStored func([]byte) bool,
) ([]byte, error) {
	if checking, hasChecks := source.Index.(container.CheckingIndex); hasChecks {
		source.Index = checking.DisableChecks()
	}
	for _, source.mode = range []copyMode{modeUnchecked, modeDeclaredRate, modeVerbatim} {
		rebuilt, err := p.BuildSegment(&source, manifest, track, index)
		if err == nil && isStored(rebuilt) || err != nil && problem.GetCode(err) != problem.UnsupportedMedia {
			return rebuilt, err
		}
	}
	return nil, nil
}

// containsIDR is avc.IsIDRSample for a packet that can have empty NAL units.
func containsIDR(packet []byte) bool {
	units, _ := avc.GetNalusFromSample(packet) // A damaged packet yields another digest.
	return slices.ContainsFunc(units, func(unit []byte) bool { return len(unit) > 0 && avc.GetNaluType(unit[0]) == avc.NALU_IDR })
}
