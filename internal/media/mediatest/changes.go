package mediatest

import (
	"cmp"
	"math/big"
	"slices"
	"strconv"
	"testing"

	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/media/h264"
)

// Change alters the GOPs of clip from start up to end. A sequential decode still yields every frame.
type Change func(t testing.TB, clip *Clip, start, end int)

// CopyableChanges need no encode.
var CopyableChanges = map[string]Change{
	"repeated_parameter_sets": func(_ testing.TB, clip *Clip, start, end int) { clip.insertParameterSets(clip, start, end) },
	"second_pps": func(t testing.TB, clip *Clip, start, end int) {
		pps := clip.spliceGOPs(t, Clip{X264Parameters: "crf=18:sps-id=1"}, start, end).getConfiguration().PPSnalus[0]
		// The codes 010 and 010 of the PPS and SPS IDs become 010 and 1, for the clip's SPS.
		value := new(big.Int).SetBytes(slices.Concat([]byte{pps[1]&0b11 | 0b0101_00}, pps[2:]))
		configuration := clip.getConfiguration()
		configuration.PPSnalus = append(configuration.PPSnalus, h264.TrimPadding(append(pps[:1], value.Lsh(value, 2).Bytes()...)))
	},
	"padded_slices": editPackets(func(packet []byte) []byte {
		units := slices.Collect(h264.ListUnits(packet, h264.LengthSize))
		units[len(units)-1] = slices.Concat(units[len(units)-1], make([]byte, 100))
		return h264.JoinUnits(units)
	}),
	"sei_samples": func(_ testing.TB, clip *Clip, start, end int) {
		for index := end*clip.GOPFrames - 1; index >= start*clip.GOPFrames; index -= clip.GOPFrames - 1 {
			clip.InsertSEISample(index, 4)
		}
	},
}

// UncopyableChanges need encoded replacements.
var UncopyableChanges = map[string]Change{
	"open_gop": func(t testing.TB, clip *Clip, start, end int) {
		*clip = *clip.spliceGOPs(t, Clip{X264Parameters: "bframes=3", openGOPs: [2]int{start, end}}, 0, 0)
	},
	"false_keyframe": func(t testing.TB, clip *Clip, start, _ int) {
		first := start / 2 * 2
		clip.spliceGOPs(t, Clip{X264Parameters: "keyint=" + strconv.Itoa(2*clip.GOPFrames)}, first, first+2)
		clip.samples[(first+1)*clip.GOPFrames].Flags, clip.hasFalseKeyframe = mp4.SyncSampleFlags, true
	},
	"temporary_size":         changeParameterSets(Clip{Size: "240x144"}, true),
	"temporary_entropy":      changeParameterSets(Clip{X264Parameters: "cabac=0"}, true),
	"temporary_interlacing":  changeParameterSets(Clip{X264Parameters: "tff=1"}, true),
	"inherited_quantization": changeParameterSets(Clip{X264Parameters: "crf=18"}, false),
	"inherited_entropy":      changeParameterSets(Clip{X264Parameters: "cabac=0"}, false),
	"inherited_size":         changeParameterSets(Clip{Size: "240x144"}, false),
	"inherited_weights":      changeParameterSets(Clip{X264Parameters: "weightp=0"}, false),
	"inherited_id":           changeParameterSets(Clip{X264Parameters: "sps-id=1"}, false),
}

// ClearConstraintFlags is a Change that turns the whole clip from Constrained Baseline into Baseline.
func ClearConstraintFlags(_ testing.TB, clip *Clip, _, _ int) {
	configuration := clip.getConfiguration()
	configuration.ProfileCompatibility, configuration.SPSnalus[0][2] = 0, 0
}

func editPackets(edit func(packet []byte) []byte) Change {
	return func(_ testing.TB, clip *Clip, start, end int) {
		for index := start * clip.GOPFrames; index < end*clip.GOPFrames; index++ {
			clip.samples[index].Data = edit(clip.samples[index].Data)
		}
	}
}

// changeParameterSets puts the other parameter sets in the first keyframe, and in the others only if isRepeated.
func changeParameterSets(differences Clip, isRepeated bool) Change {
	return func(t testing.TB, clip *Clip, start, end int) {
		other := clip.spliceGOPs(t, differences, start, end)
		if clip.insertParameterSets(other, start, start+1); isRepeated {
			clip.insertParameterSets(other, start, end)
		}
		clip.insertParameterSets(clip, end, min(end+1, GOPCount))
	}
}

// spliceGOPs takes GOPs from another encode of the same frames, which it returns.
func (c *Clip) spliceGOPs(t testing.TB, differences Clip, start, end int) *Clip {
	settings := *c
	settings.X264Parameters += ":" + differences.X264Parameters
	settings.Size, settings.openGOPs = cmp.Or(differences.Size, c.Size), differences.openGOPs
	other := settings.Encode(t)
	copy(c.samples[start*c.GOPFrames:], other.samples[start*c.GOPFrames:end*c.GOPFrames])
	return other
}

func (c *Clip) insertParameterSets(origin *Clip, start, end int) {
	for gop := start; gop < end; gop++ {
		keyframe := &c.samples[gop*c.GOPFrames]
		keyframe.Data = h264.InsertParameterSets(keyframe.Data, origin.listParameterSets())
	}
}

// InsertSEISample adds a sample without a slice that follows the one at index by its duration over divisor.
func (c *Clip) InsertSEISample(index int, divisor float64) {
	inserted, units := c.samples[index], [][]byte{[]byte("\x06\x05\x11playhead-test-sei\x80")}
	c.samples[index].Dur = uint32(float64(inserted.Dur) / divisor)
	inserted.Dur, inserted.Flags, inserted.Data = inserted.Dur-c.samples[index].Dur, mp4.NonSyncSampleFlags, h264.JoinUnits(units)
	c.samples = slices.Insert(c.samples, index+1, inserted)
}
