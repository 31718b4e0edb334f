package container

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/bits"
	"github.com/Eyevinn/mp4ff/hevc"
	"github.com/Eyevinn/mp4ff/sei"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/h264"
)

// OrientationType is the payload type of a display orientation SEI message.
const OrientationType = 47

// quarterTurns holds the anticlockwise rotations by 0, 90, 180 and 270 degrees.
var quarterTurns = [4]media.Orientation{
	{}, {IsTransposed: true, IsFlippedVertically: true},
	{IsFlippedHorizontally: true, IsFlippedVertically: true}, {IsTransposed: true, IsFlippedHorizontally: true},
}

// PacketFormat describes the packets of a video stream.
type PacketFormat struct {
	Codec string
	// LengthSize is the size of the prefix of each NAL unit, or 0 for start codes.
	LengthSize int
}

// InferPacketFormat returns the format in which ffmpeg and the indexes deliver the packets of the video.
func InferPacketFormat(description *media.Description) PacketFormat {
	format := PacketFormat{Codec: description.Video.Codec, LengthSize: description.Video.NALLengthSize}
	prefixedFormats := []string{media.FormatMP4, media.FormatMatroska, media.FormatFLV}
	if format.Codec == "hevc" && slices.Contains(prefixedFormats, description.Format) {
		format.LengthSize = cmp.Or(format.LengthSize, h264.LengthSize)
	}
	return format
}

// ListUnits iterates over the NAL units of packet.
func (f PacketFormat) ListUnits(packet []byte) iter.Seq[[]byte] {
	if f.LengthSize > 0 {
		return h264.ListUnits(packet, f.LengthSize)
	}
	units := bytes.Split(packet, []byte{0, 0, 1})[1:]
	return slices.Values(slices.DeleteFunc(units, func(unit []byte) bool { return len(unit) == 0 }))
}

// findOrientation returns the orientation that the last display orientation message in packet states.
func (f PacketFormat) findOrientation(packet []byte) (orientation media.Orientation, isPersistent, isFound bool) {
	for unit := range f.ListUnits(packet) {
		var payload []byte
		if f.Codec == "h264" && avc.GetNaluType(unit[0]) == avc.NALU_SEI {
			payload = unit[1:]
		} else if f.Codec == "hevc" && hevc.GetNaluType(unit[0]) == hevc.NALU_SEI_PREFIX && len(unit) > 2 {
			payload = unit[2:]
		}
		if bytes.IndexByte(payload, OrientationType) < 0 {
			continue
		}
		messages, _ := sei.ExtractSEIData(bytes.NewReader(h264.TrimPadding(payload))) // A damaged message has no effect.
		for _, message := range messages {
			if message.Type() == OrientationType {
				orientation, isPersistent, isFound = parseOrientation(message.Payload()), f.isPersistent(message.Payload()), true
			}
		}
	}
	return orientation, isPersistent, isFound
}

// isPersistent reports whether the display orientation message with payload applies to the rest of its sequence.
func (f PacketFormat) isPersistent(payload []byte) bool {
	// The bit after the rotation is the persistence flag of HEVC, or a repetition period of 0 in H.264.
	const cancelMask, persistenceMask = 0x80, 0x10
	return len(payload) < 3 || payload[0]&cancelMask != 0 || (payload[2]&persistenceMask != 0) == (f.Codec == "hevc")
}

// HasOrientationMessage reports whether packet has a display orientation message.
func (f PacketFormat) HasOrientationMessage(packet []byte) bool {
	_, _, isFound := f.findOrientation(packet)
	return isFound
}

// parseOrientation rounds the rotation in the payload of a display orientation message to quarter turns.
func parseOrientation(payload []byte) media.Orientation {
	const rotationBits, quarterTurn = 16, 1 << 14
	reader := bits.NewReader(bytes.NewReader(payload))
	isCancelled := reader.ReadFlag()
	flips := media.Orientation{IsFlippedHorizontally: reader.ReadFlag(), IsFlippedVertically: reader.ReadFlag()}
	if rotation := reader.Read(rotationBits); !isCancelled && reader.AccError() == nil {
		return flips.Append(quarterTurns[(rotation+quarterTurn/2)/quarterTurn%4])
	}
	return media.Orientation{}
}

// startsSequence reports whether packet starts a coded video sequence, which ends the effect of all earlier messages.
func (f PacketFormat) startsSequence(packet []byte) bool {
	for unit := range f.ListUnits(packet) {
		if unitType := hevc.GetNaluType(unit[0]); f.Codec == "h264" && avc.GetNaluType(unit[0]) == avc.NALU_IDR ||
			f.Codec == "hevc" && unitType >= hevc.NALU_BLA_W_LP && unitType <= hevc.NALU_IDR_N_LP {
			return true
		}
	}
	return false
}

// OrientationTracker follows the display orientation messages of packets. Each keyframe sets the orientation,
// so that the result does not depend on the keyframe at which the packets start.
type OrientationTracker struct {
	Format PacketFormat
	// Default and Inherited are media.Video.Orientation and media.Video.InheritedOrientations.
	Default   media.Orientation
	Inherited media.OrientationTable

	changes []media.OrientationChange
	// awaitsMessage means that the last packet was a keyframe without a message.
	awaitsMessage bool
	// persistent is the orientation that the next open GOP inherits, or nil if the packets do not show it.
	persistent *media.Orientation
	// openGOPs holds persistent for each keyframe that has inherited it.
	openGOPs media.OrientationTable
}

// AddPacket takes the next packet in decoding order, which is presented at instant.
func (t *OrientationTracker) AddPacket(packet []byte, instant time.Duration, isKeyframe bool) {
	orientation, isPersistent, isFound := t.Format.findOrientation(packet)
	inherits := isKeyframe && !isFound && !t.Format.startsSequence(packet)
	switch {
	case inherits:
		if t.persistent != nil {
			t.openGOPs = append(t.openGOPs, media.OrientationChange{Time: instant, Orientation: *t.persistent})
		}
		orientation = t.Inherited.FindOrientation(instant, t.Default)
		t.changes = append(t.changes, media.OrientationChange{Time: instant, Orientation: orientation})
	case !isKeyframe && isFound && t.awaitsMessage:
		// The h264_metadata filter of ffmpeg appends its message to a keyframe, and a parser moves it to the next packet.
		keyframe := &t.changes[len(t.changes)-1]
		if keyframe.Orientation = orientation; len(t.openGOPs) > 0 && t.openGOPs[len(t.openGOPs)-1].Time == keyframe.Time {
			t.openGOPs = t.openGOPs[:len(t.openGOPs)-1]
		}
	case isKeyframe || isFound:
		t.changes = append(t.changes, media.OrientationChange{Time: instant, Orientation: orientation})
	}
	if isFound && !isPersistent {
		t.persistent = &t.Default
	} else if isFound || isKeyframe && !inherits {
		t.persistent = new(orientation)
	}
	t.awaitsMessage = isKeyframe && !isFound
}

// ListOpenGOPs returns the orientation that each keyframe without a message inherits from the packets before it.
func (t *OrientationTracker) ListOpenGOPs() media.OrientationTable { return t.openGOPs }

// BuildInheritedTable returns media.Video.InheritedOrientations, if the tracker has had every packet.
func (t *OrientationTracker) BuildInheritedTable() (table media.OrientationTable) {
	for _, gop := range t.openGOPs {
		if gop.Orientation != table.FindOrientation(gop.Time, t.Default) {
			table = append(table, gop)
		}
	}
	return table
}

// ListChanges returns the changes in presentation order. Consecutive ones can have the same orientation.
func (t *OrientationTracker) ListChanges() []media.OrientationChange {
	return slices.SortedStableFunc(slices.Values(t.changes),
		func(a, b media.OrientationChange) int { return cmp.Compare(a.Time, b.Time) })
}

// FindDeviation returns the time of the first change to another orientation than Default.
func (t *OrientationTracker) FindDeviation() (instant time.Duration, isFound bool) {
	for _, change := range t.ListChanges() {
		if change.Orientation != t.Default {
			return change.Time, true
		}
	}
	return 0, false
}
