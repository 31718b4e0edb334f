package container

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/hevc"

	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/media/inheritance"
)

const (
	// SliceHeadBytes covers the fields of a slice header up to the ID of its PPS, and the fixed fields of other picture headers.
	SliceHeadBytes = 24
	startCodeBytes = len(inheritance.StartCode)
	// startCodeSlackBytes is how far findStartCode reads beyond its range.
	startCodeSlackBytes = 40
	// splitBatchBytes is the amount of data that a PictureSplitter searches at a time. It fits a core's L2 cache.
	splitBatchBytes = 64 << 10
	// maxHeadersBytes bounds Packet.Headers, however many units a picture has.
	maxHeadersBytes = 1 << 20
)

// Packet is one packet of a sequential scan. It is valid until the visitor returns.
type Packet struct {
	// Sample has the ticks of the container. In MPEG streams, Offset is that of the transport or PES
	// packet in which the packet starts, the ticks have 33 bits, and Size counts only the bytes of a picture.
	Sample
	// StreamID is media.Stream.ID in MPEG streams, and otherwise media.Stream.Index.
	StreamID int64
	// DTS is set only in MPEG streams.
	DTS    int64
	HasPTS bool
	// IsAligned means that a picture starts with the payload of a packet of the container.
	IsAligned bool
	// Headers holds the start of a video packet. For H.264 and HEVC, it holds every
	// NAL unit with a prefix of h264.LengthSize bytes, but only SliceHeadBytes of each slice.
	Headers []byte
}

// unitKind is the role of a unit that starts with a start code.
type unitKind uint8

const (
	// unitIgnored continues a picture, and states nothing that a scan needs.
	unitIgnored unitKind = iota
	// unitHeader precedes a picture, unitPicture starts one, and unitSlice continues one.
	unitHeader
	unitPicture
	unitSlice
)

// unitClassifiers is keyed by codec. Each function gets at least three bytes, and also reports whether they mark a keyframe.
var unitClassifiers = map[string]func(unit []byte) (_ unitKind, marksKeyframe bool){
	"h264": classifyH264Unit, "hevc": classifyHEVCUnit, "mpeg1video": classifyMPEG2Unit, "mpeg2video": classifyMPEG2Unit,
	"mpeg4": classifyMPEG4Unit, "vc1": classifyVC1Unit,
}

func classifySlice(isFirst bool) unitKind {
	if isFirst {
		return unitPicture
	}
	return unitSlice
}

func classifyH264Unit(unit []byte) (unitKind, bool) {
	switch unitType := avc.GetNaluType(unit[0]); unitType {
	case avc.NALU_NON_IDR, avc.NALU_IDR:
		return classifySlice(unit[1]&0x80 != 0), unitType == avc.NALU_IDR // first_mb_in_slice is 0.
	case avc.NALU_SEI, avc.NALU_SPS, avc.NALU_PPS, avc.NALU_AUD:
		return unitHeader, false
	default:
		return unitIgnored, false
	}
}

func classifyHEVCUnit(unit []byte) (unitKind, bool) {
	switch unitType := hevc.GetNaluType(unit[0]); {
	case unitType <= hevc.NALU_CRA:
		isFirst := inheritance.StartsHEVCPicture(unit)
		return classifySlice(isFirst), isFirst && unitType >= hevc.NALU_BLA_W_LP
	case unitType >= hevc.NALU_VPS && unitType <= hevc.NALU_AUD || unitType == hevc.NALU_SEI_PREFIX:
		return unitHeader, false
	default:
		return unitIgnored, false
	}
}

func classifyMPEG2Unit(unit []byte) (unitKind, bool) {
	const pictureCode, sequenceCode, extensionCode, groupCode = 0x00, 0xB3, 0xB5, 0xB8
	switch unit[0] {
	case pictureCode:
		return unitPicture, unit[2]>>3&7 == 1 // picture_coding_type
	case sequenceCode, groupCode:
		return unitHeader, false
	case extensionCode:
		return unitSlice, false
	default:
		return unitIgnored, false
	}
}

func classifyMPEG4Unit(unit []byte) (unitKind, bool) {
	const lastLayerCode, sequenceCode, groupCode, objectCode, planeCode = 0x2F, 0xB0, 0xB3, 0xB5, 0xB6
	switch code := unit[0]; {
	case code == planeCode:
		return unitPicture, unit[1]>>6 == 0 // vop_coding_type
	case code <= lastLayerCode || code == sequenceCode || code == groupCode || code == objectCode:
		return unitHeader, false
	default:
		return unitIgnored, false
	}
}

func classifyVC1Unit(unit []byte) (unitKind, bool) {
	const frameCode, entryPointCode, sequenceCode = 0x0D, 0x0E, 0x0F
	switch unit[0] {
	case frameCode:
		return unitPicture, false
	case entryPointCode, sequenceCode:
		return unitHeader, unit[0] == entryPointCode
	default:
		return unitIgnored, false
	}
}

// HasNALUnits reports whether codec is H.264 or HEVC.
func HasNALUnits(codec string) bool { return codec == "h264" || codec == "hevc" }

// IsOnePicture reports whether the slices of a packet of H.264 or HEVC start a picture, and no second one.
func IsOnePicture(codec string, packet []byte) bool {
	classify, hasPicture := unitClassifiers[codec], false
	for unit := range h264.ListUnits(packet, h264.LengthSize) {
		if len(unit) < startCodeBytes {
			continue
		} else if kind, _ := classify(unit); kind == unitPicture && hasPicture || kind == unitSlice && !hasPicture {
			return false
		} else if kind == unitPicture {
			hasPicture = true
		}
	}
	return hasPicture
}

// AppendUnit adds a unit of codec to Packet.Headers.
func AppendUnit(headers []byte, codec string, unit []byte) []byte {
	switch {
	case len(headers) > maxHeadersBytes:
		return headers
	case HasNALUnits(codec):
		return append(binary.BigEndian.AppendUint32(headers, uint32(len(unit))), unit...)
	default:
		return append(append(headers, inheritance.StartCode...), unit...)
	}
}

// CountHeaderBytes returns how many bytes of a NAL unit of codec belong in Packet.Headers. head holds its first three.
func CountHeaderBytes(codec string, head []byte) int {
	switch kind, _ := unitClassifiers[codec](head); kind {
	case unitIgnored:
		return 0
	case unitHeader:
		return PacketPrefixBytes
	default:
		return SliceHeadBytes
	}
}

// StartsWithPicture reports whether a packet of codec, which starts with head, has no header before its picture.
func StartsWithPicture(codec string, head []byte) bool {
	unit, hasStartCode := bytes.CutPrefix(head, []byte(inheritance.StartCode))
	if classify := unitClassifiers[codec]; hasStartCode && classify != nil && len(unit) >= startCodeBytes {
		kind, _ := classify(unit)
		return kind == unitPicture
	}
	return false
}

// PictureSplitter divides a video stream with start codes into pictures.
type PictureSplitter struct {
	// VisitUnit, if set, receives the start of each unit that Packet.Headers holds, with the position of its start code.
	VisitUnit func(position int64, unit []byte)

	codec    string
	classify func(unit []byte) (unitKind, bool)
	visit    func(*Packet) error
	// data holds the bytes of the stream that are not searched yet, from position on.
	data     []byte
	position int64
	// origins holds the packets of the container that can have a part of data. findOrigin has passed those before originIndex.
	origins     []packetOrigin
	originIndex int
	// picture has the units from the position pictureStart on. hasSlice means that another header ends it.
	picture      Packet
	pictureStart int64
	hasSlice     bool
	// isDroppable means that picture has only units of IsDroppableUnit.
	isDroppable bool
}

// packetOrigin is a packet of the container whose payload starts at position of the video stream.
type packetOrigin struct {
	Packet
	position int64
}

// NewPictureSplitter returns nil unless codec has start codes. An error of visit ends the stream.
func NewPictureSplitter(codec string, visit func(*Packet) error) *PictureSplitter {
	if unitClassifiers[codec] == nil {
		return nil
	}
	return &PictureSplitter{codec: codec, classify: unitClassifiers[codec], visit: visit, origins: []packetOrigin{{}}}
}

// CountBytes returns the number of bytes that AddBytes has received.
func (s *PictureSplitter) CountBytes() int64 { return s.position + int64(len(s.data)) }

// StartPacket announces that the next bytes are the payload of packet. The first picture that starts in it gets its timestamps.
func (s *PictureSplitter) StartPacket(packet Packet) {
	if last := len(s.origins) - 1; s.origins[last].position == s.CountBytes() {
		s.origins = s.origins[:last]
	}
	s.origins = append(s.origins, packetOrigin{packet, s.CountBytes()})
}

// AddBytes takes the next bytes of the stream.
func (s *PictureSplitter) AddBytes(data []byte) error {
	if s.data = append(s.data, data...); len(s.data) < splitBatchBytes {
		return nil
	}
	return s.splitUnits(len(s.data) - PacketPrefixBytes - 2*startCodeSlackBytes)
}

// Flush ends the current picture, at the end of the stream or before a gap.
func (s *PictureSplitter) Flush() error {
	end := len(s.data)
	s.data = append(s.data, make([]byte, 2*startCodeSlackBytes)...)
	err := s.splitUnits(end)
	if s.data = s.data[:0]; err != nil {
		return err
	}
	return s.endPicture(s.position)
}

// splitUnits handles and removes the start codes that begin in the first end bytes of data.
func (s *PictureSplitter) splitUnits(end int) error {
	for index := findStartCode(s.data, 0, end); index < end; index = findStartCode(s.data, index+startCodeBytes, end) {
		if err := s.addUnit(s.position+int64(index), s.data[index+startCodeBytes:]); err != nil {
			return err
		}
	}
	s.data, s.position = s.data[:copy(s.data, s.data[end:])], s.position+int64(end)
	s.findOrigin(s.position)
	s.origins, s.originIndex = slices.Delete(s.origins, 0, s.originIndex), 0
	return nil
}

// findOrigin returns the packet that holds position, which must not fall from call to call.
func (s *PictureSplitter) findOrigin(position int64) *packetOrigin {
	for s.originIndex+1 < len(s.origins) && s.origins[s.originIndex+1].position <= position {
		s.originIndex++
	}
	return &s.origins[s.originIndex]
}

// addUnit takes the bytes after the start code at position.
func (s *PictureSplitter) addUnit(position int64, data []byte) error {
	kind, marksKeyframe := s.classify(data)
	if kind == unitIgnored {
		return nil
	} else if s.hasSlice && kind != unitSlice {
		if err := s.endPicture(position); err != nil {
			return err
		}
	}
	origin, unitBytes := s.findOrigin(position), SliceHeadBytes
	if s.isDroppable && s.picture.HasPTS && origin.HasPTS { // The earlier timestamp is that of a packet without a picture.
		s.picture = Packet{Headers: s.picture.Headers[:0]}
	}
	s.isDroppable = (s.isDroppable || len(s.picture.Headers) == 0) && IsDroppableUnit(s.codec, data)
	if len(s.picture.Headers) == 0 {
		s.picture.Offset, s.picture.StreamID, s.pictureStart = origin.Offset, origin.StreamID, position
		s.picture.IsAligned = position-origin.position <= 1 // A zero byte can precede the start code.
	}
	if origin.HasPTS && !s.picture.HasPTS && !s.hasSlice {
		s.picture.PTS, s.picture.DTS, s.picture.HasPTS, origin.HasPTS = origin.PTS, origin.DTS, true, false
	}
	if s.hasSlice = s.hasSlice || kind == unitPicture || kind == unitSlice && HasNALUnits(s.codec); kind == unitHeader {
		unitBytes = PacketPrefixBytes
	}
	unitBytes = min(unitBytes, len(data)-startCodeSlackBytes)
	unit := data[:min(findStartCode(data, 0, unitBytes), unitBytes)]
	if s.VisitUnit != nil {
		s.VisitUnit(position, data[:SliceHeadBytes])
	}
	if len(unit) > 0 {
		s.picture.IsKeyframe = s.picture.IsKeyframe || marksKeyframe || s.codec == "h264" && inheritance.MarksH264Keyframe(unit)
		s.picture.Headers = AppendUnit(s.picture.Headers, s.codec, unit)
	}
	return nil
}

func (s *PictureSplitter) endPicture(end int64) (err error) {
	if s.picture.Size = end - s.pictureStart; len(s.picture.Headers) > 0 {
		err = s.visit(&s.picture)
	}
	s.picture, s.hasSlice = Packet{Headers: s.picture.Headers[:0]}, false
	return err
}
