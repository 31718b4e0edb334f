package remux

import (
	"time"

	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/problem"
)

// maxInheritedDuration bounds the replacements that the probe accepts, because one worker encodes each while a player waits.
const maxInheritedDuration = 12 * time.Second

// inheritedSpan is a segment in which sets, which differ from those of the init segment, are inherited from earlier packets.
type inheritedSpan struct {
	span
	sets [][]byte
}

// differsFromInit reports whether sets has a parameter set that the init segment lacks.
func (p *videoPlan) differsFromInit(sets [][]byte) bool {
	return h264.NewParameterSets(p.ParameterSets).AddPacket(h264.JoinUnits(sets))
}

// listInheritedSpans returns an element for each pair of a segment and a change that is in effect during it.
func (p *videoPlan) listInheritedSpans(source *Source, segments []span) (spans []inheritedSpan, refusal error) {
	changes, origin := source.Description.Video.InheritedSets, source.Description.Origin
	var totalDuration time.Duration
	for index, change := range changes {
		if !p.differsFromInit(change.Sets) {
			continue
		}
		start, end := change.Time-origin, source.Description.Video.End-origin
		if index+1 < len(changes) {
			end = changes[index+1].Time - origin
		}
		if totalDuration += end - start; totalDuration > maxInheritedDuration+timestampTolerance {
			return nil, newRefusal("the H.264 parameter sets change before timestamp %s and differ for %s or more, expected at most %s",
				change.Time.Round(time.Millisecond), totalDuration.Round(time.Millisecond), maxInheritedDuration)
		}
		for _, planned := range segments {
			if min(convertFromVideoTicks(planned.end), end)-max(convertFromVideoTicks(planned.start), start) > timestampTolerance {
				spans = append(spans, inheritedSpan{span: planned, sets: change.Sets})
			}
		}
	}
	return spans, nil
}

// inspectInheritedSets fails unless BuildSegment, which reads no earlier packet, refuses each segment that inherits other sets.
func (p *videoPlan) inspectInheritedSets(source *Source, segments []span) error {
	spans, err := p.listInheritedSpans(source, segments)
	if err != nil {
		return err
	}
	return inspectConcurrently(len(spans), func(index int) error {
		pictures, err := p.readPictures(source, spans[index].start, spans[index].end)
		if problem.GetCode(err) == problem.UnsupportedMedia {
			return nil // The segment gets a replacement.
		} else if err != nil {
			return err
		}
		sets := h264.NewParameterSets(spans[index].sets)
		if sets.AddPacket(pictures[0].data); p.differsFromInit(sets.ListUnits()) {
			return newRefusal("the segment at %s inherits other H.264 parameter sets", convertFromVideoTicks(spans[index].start))
		}
		return nil
	})
}
