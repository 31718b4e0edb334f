package inheritance

import (
	"bytes"
	"slices"
)

// maxComparedGOPCount bounds the earlier GOPs among which a Log searches for a repetition.
const maxComparedGOPCount = 8

// Log merges the packets of each GOP into one, which has the same effect on FindChanges.
type Log struct {
	// OmitsRepetitions drops a GOP that equals an earlier one, if no parameter set has changed since.
	OmitsRepetitions bool
	// GOPs can start with the packets before the first keyframe.
	GOPs []Packet

	// state is that before the last GOP. The GOPs from firstSteadyGOP up to the last have not changed it.
	state          decoderState
	firstSteadyGOP int
}

// AddPacket takes the next packet in decoding order.
func (l *Log) AddPacket(packet Packet) {
	if packet.IsKeyframe && l.OmitsRepetitions && len(l.GOPs) > 0 {
		l.omitRepeatedGOP()
	}
	if packet.IsKeyframe || len(l.GOPs) == 0 {
		l.GOPs = append(l.GOPs, Packet{Time: packet.Time, IsKeyframe: packet.IsKeyframe})
	}
	for _, added := range packet.Units {
		l.GOPs[len(l.GOPs)-1].mergeUnit(added)
	}
}

func (p *Packet) mergeUnit(added unit) {
	for index, earlier := range slices.Backward(p.Units) {
		if earlier.Key == added.Key && earlier.Parent == added.Parent {
			p.Units[index] = added
			return
		} else if earlier.Key != noKey && (added.Key == noKey || added.Key == earlier.Key) {
			break // The slice can use other sets than the earlier ones, or the set has another parent.
		}
	}
	p.Units = append(p.Units, added)
}

func (l *Log) omitRepeatedGOP() {
	last := len(l.GOPs) - 1
	if l.state == nil {
		l.state = decoderState{}
	}
	for _, set := range l.GOPs[last].Units {
		if set.Key != noKey && !bytes.Equal(l.state[set.Key].Data, set.Data) {
			l.state[set.Key], l.firstSteadyGOP = set, last+1
		}
	}
	isEqual := func(other Packet) bool {
		return other.IsKeyframe && slices.EqualFunc(other.Units, l.GOPs[last].Units, func(a, b unit) bool {
			return a.Key == b.Key && a.Parent == b.Parent
		})
	}
	if l.firstSteadyGOP < last && slices.ContainsFunc(l.GOPs[max(l.firstSteadyGOP, last-maxComparedGOPCount):last], isEqual) {
		l.GOPs = l.GOPs[:last]
	}
}
