// Package inheritance finds the parameter sets that a GOP of H.264 or HEVC takes from earlier
// packets. An SPS or PPS in a packet stays in effect for all later ones, so a seek must not skip it.
package inheritance

import (
	"bytes"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/dimora/playhead/internal/media/h264"
)

// Change holds the parameter sets that a decoder needs to start at the keyframe with the timestamp Time, or at a later one.
type Change struct {
	Time time.Duration
	Sets [][]byte
}

// Table holds changes in ascending order of Time. Its JSON form is stored.
type Table []Change

// FindChange returns the last change at or before instant. Its Sets are nil if there is none.
func (t Table) FindChange(instant time.Duration) Change {
	if count := sort.Search(len(t), func(index int) bool { return t[index].Time > instant }); count > 0 {
		return t[count-1]
	}
	return Change{}
}

// CountBytes returns the size of all parameter sets.
func (t Table) CountBytes() (count int) {
	for _, change := range t {
		for _, set := range change.Sets {
			count += len(set)
		}
	}
	return count
}

// Packet is what FindChanges needs of a video packet.
type Packet struct {
	Time       time.Duration
	IsKeyframe bool

	Units []unit
}

// HasSlice reports whether the summarized bytes reach the header of a slice.
func (p Packet) HasSlice() bool {
	return slices.ContainsFunc(p.Units, func(parsed unit) bool { return parsed.Key == noKey })
}

// HasOtherSets reports whether the packet has a parameter set that is not among sets.
func (p Packet) HasOtherSets(sets [][]byte) bool {
	return slices.ContainsFunc(p.Units, func(parsed unit) bool {
		return parsed.Key != noKey && !slices.ContainsFunc(sets, func(set []byte) bool { return bytes.Equal(set, parsed.Data) })
	})
}

// ListSets returns the parameter sets in the packet.
func (p Packet) ListSets() (sets [][]byte) {
	for _, parsed := range p.Units {
		if parsed.Key != noKey {
			sets = append(sets, parsed.Data)
		}
	}
	return sets
}

// NeedsEarlierSets reports whether a slice of the packet uses a parameter set that the packet lacks.
func (p Packet) NeedsEarlierSets() bool {
	p.IsKeyframe = true
	return len(listGOPStarts(decoderState{}, []Packet{p})[0].neededKeys) > 0
}

// SummarizePacket keeps no reference to payload, which can be incomplete.
func (s *Stream) SummarizePacket(payload []byte, instant time.Duration, isKeyframe bool) Packet {
	packet := Packet{Time: instant, IsKeyframe: isKeyframe}
	for data := range h264.ListUnits(payload, h264.LengthSize) {
		s.addUnit(&packet, data)
	}
	return packet
}

func (s *Stream) addUnit(packet *Packet, data []byte) {
	if key, parent := s.parseKeys(data); key != noKey {
		packet.Units = append(packet.Units, unit{Key: key, Parent: parent, Data: bytes.Clone(h264.TrimPadding(data))})
	} else if parent != noKey {
		packet.Units = append(packet.Units, unit{Parent: parent})
	}
}

// decoderState holds the parameter sets that a decoder knows.
type decoderState map[setKey]unit

// newState returns the state after the configuration record and then sets.
func (s *Stream) newState(sets [][]byte) decoderState {
	state := decoderState{}
	for _, data := range slices.Concat(s.ConfiguredSets, sets) {
		key, parent := s.parseKeys(data)
		state[key] = unit{Key: key, Parent: parent, Data: data}
	}
	return state
}

// listSets puts each set after those that it can refer to.
func (d decoderState) listSets() (sets [][]byte) {
	for _, key := range slices.Sorted(maps.Keys(d)) {
		sets = append(sets, d[key].Data)
	}
	return sets
}

// gopStart is the state of a sequential decode before a keyframe.
type gopStart struct {
	time  time.Duration
	state decoderState
	// neededKeys holds the sets that a later slice uses before a packet replaces them.
	neededKeys []setKey
}

func listGOPStarts(state decoderState, packets []Packet) (starts []gopStart) {
	// settledCounts holds, for each set, the number of starts before its last definition or use.
	settledCounts := map[setKey]int{}
	for _, packet := range packets {
		if packet.IsKeyframe {
			starts = append(starts, gopStart{time: packet.Time, state: maps.Clone(state)})
		}
		for _, parsed := range packet.Units {
			if parsed.Key != noKey {
				state[parsed.Key], settledCounts[parsed.Key] = parsed, len(starts)
				continue
			}
			for key := parsed.Parent; key != noKey; key = state[key].Parent {
				for ; settledCounts[key] < len(starts); settledCounts[key]++ {
					start := &starts[settledCounts[key]]
					start.neededKeys = append(start.neededKeys, key)
				}
			}
		}
	}
	return starts
}

// FindChanges returns the changes that known lacks: without them, a slice among
// packets would use other parameter sets after a seek than in a sequential decode.
func (s *Stream) FindChanges(known Table, packets []Packet) (changes Table) {
	if len(packets) == 0 {
		return nil
	}
	for _, start := range listGOPStarts(s.newState(known.FindChange(packets[0].Time).Sets), packets) {
		latest := known.FindChange(start.time)
		if found := changes.FindChange(start.time); found.Sets != nil && (latest.Sets == nil || found.Time >= latest.Time) {
			latest = found
		}
		afterSeek := s.newState(latest.Sets)
		differs := func(key setKey) bool { return !bytes.Equal(start.state[key].Data, afterSeek[key].Data) }
		if slices.ContainsFunc(start.neededKeys, differs) {
			changes = append(changes, Change{Time: start.time, Sets: start.state.listSets()})
		}
	}
	return changes
}
