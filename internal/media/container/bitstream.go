package container

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/hevc"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/h264"
)

const (
	// PacketPrefixBytes covers the headers that precede the picture data of a keyframe.
	PacketPrefixBytes = 4 << 10
	// zeroPrefixBytes exceeds any start code or length field.
	zeroPrefixBytes = 8
)

// headerCodecs start every packet with a header that has a bit set.
var headerCodecs = []string{
	"h264", "hevc", "mpeg1video", "mpeg2video", "mpeg4", "h263", "vp8", "vp9", "av1", "mjpeg", "prores", "dnxhd", "jpeg2000",
	"aac", "ac3", "eac3", "mp2", "mp3", "dts", "flac",
}

// hevcZeroRun cannot occur inside a NAL unit.
var hevcZeroRun = make([]byte, 256)

// IsZeroFilled reports whether packet lies in a range that an incomplete copy or a disk fault has left zero.
func IsZeroFilled(codec string, packet []byte) bool {
	if len(packet) < zeroPrefixBytes || !slices.Contains(headerCodecs, codec) {
		return false
	}
	content := bytes.TrimRight(packet, "\x00")
	// The other decoders report a packet that is zero in part.
	return len(content) == 0 || codec == "hevc" && bytes.Contains(content, hevcZeroRun)
}

// MayChangeFormat reports whether the keyframe that starts with prefix can differ in size,
// aspect ratio or scan type from what configuration, the codec's configuration record, states.
func MayChangeFormat(codec string, configuration, prefix []byte) bool {
	units, isSupported := listSPSUnits(codec, configuration, prefix)
	return !isSupported || slices.ContainsFunc(units, func(unit []byte) bool { return !bytes.Contains(configuration, unit) })
}

func listSPSUnits(codec string, configuration, prefix []byte) (units [][]byte, isSupported bool) {
	lengthFieldOffset, isSupported := map[string]int{"h264": 4, "hevc": 21}[codec]
	if !isSupported || lengthFieldOffset >= len(configuration) {
		return nil, false
	}
	for unit := range h264.ListUnits(prefix, int(configuration[lengthFieldOffset]&3)+1) {
		if isSPS(codec, unit) {
			units = append(units, h264.TrimPadding(unit))
		}
	}
	return units, true
}

func isSPS(codec string, unit []byte) bool {
	return codec == "h264" && avc.GetNaluType(unit[0]) == avc.NALU_SPS ||
		codec == "hevc" && hevc.GetNaluType(unit[0]) == hevc.NALU_SPS
}

// sizeHeader locates the bytes of a keyframe that state its size and are otherwise constant. They follow one of signatures.
type sizeHeader struct {
	signatures []string
	start, end int
}

// sizeHeaders is keyed by codec.
var sizeHeaders = map[string]sizeHeader{
	"vp8": {[]string{""}, 3, 10}, "vp9": {[]string{""}, 0, 8}, "av1": {[]string{""}, 0, 12},
	"mpeg1video": {[]string{"\x00\x00\x01\xB3"}, 0, 4}, "mpeg2video": {[]string{"\x00\x00\x01\xB3"}, 0, 4},
	"mpeg4": {[]string{"\x00\x00\x01\x20"}, 0, 11}, "vc1": {[]string{"\x00\x00\x01\x0F"}, 0, 7},
	"mjpeg": {[]string{"\xFF\xC0\x00\x11\x08", "\xFF\xC0\x00\x0B\x08"}, 0, 4},
}

// HasSizeHeaders reports whether FindSizeHeader supports the codec.
func (f PacketFormat) HasSizeHeaders() bool {
	return HasNALUnits(f.Codec) || sizeHeaders[f.Codec].end > 0
}

// FindSizeHeader returns the bytes at the start of keyframe that state its size, or nil. NAL units need length prefixes.
func (f PacketFormat) FindSizeHeader(keyframe []byte) (header []byte) {
	if HasNALUnits(f.Codec) {
		for unit := range h264.ListUnits(keyframe, f.LengthSize) {
			if isSPS(f.Codec, unit) {
				header = append(header, h264.TrimPadding(unit)...)
			}
		}
		return header
	}
	for _, signature := range sizeHeaders[f.Codec].signatures {
		if _, rest, isFound := bytes.Cut(keyframe, []byte(signature)); isFound {
			return rest[min(sizeHeaders[f.Codec].start, len(rest)):min(sizeHeaders[f.Codec].end, len(rest))]
		}
	}
	return nil
}

// FindConstantSPS returns the only SPS of an AVC configuration record, if it has a VUI and the first
// packet neither replaces it nor states an orientation.
func FindConstantSPS(configuration []byte, reader *Reader, firstPacketOffset int64) *avc.SPS {
	record, recordErr := avc.DecodeAVCDecConfRec(configuration)
	prefix, readErr := reader.ReadRange(firstPacketOffset, PacketPrefixBytes)
	if recordErr != nil || readErr != nil || len(record.SPSnalus) != 1 || MayChangeFormat("h264", configuration, prefix) ||
		(PacketFormat{"h264", h264.LengthSize}).HasOrientationMessage(prefix) {
		return nil
	}
	if sps, err := avc.ParseSPSNALUnit(record.SPSnalus[0], true); err == nil && sps.VUI != nil {
		return sps
	}
	return nil
}

// UpdateCRC adds data to the CRC-32 of MPEG and Ogg, whose bit order package crc32 lacks.
func UpdateCRC(checksum uint32, data []byte) uint32 {
	const polynomial = 0x04C11DB7
	for _, octet := range data {
		checksum ^= uint32(octet) << 24
		for range 8 {
			checksum = checksum<<1 ^ checksum>>31*polynomial
		}
	}
	return checksum
}

// HasNonIDRSlice reports whether an H.264 packet holds a picture that does not reset the decoder.
func HasNonIDRSlice(packet []byte, lengthSize int) bool {
	for unit := range h264.ListUnits(packet, lengthSize) {
		if avc.GetNaluType(unit[0]) == avc.NALU_NON_IDR {
			return true
		}
	}
	return false
}

// AbsorbPadding extends the last NAL unit of packet over the zeros after it, which
// ffmpeg would reject as an empty unit. It reports whether it has changed the packet.
func AbsorbPadding(packet []byte, lengthSize int) bool {
	const supportedLengthSize = 4
	start, end := 0, 0
	for unit := range h264.ListUnits(packet, lengthSize) {
		start, end = end, end+lengthSize+len(unit)
	}
	if lengthSize != supportedLengthSize || end == 0 || len(packet)-end < lengthSize || len(bytes.Trim(packet[end:], "\x00")) > 0 {
		return false
	}
	binary.BigEndian.PutUint32(packet[start:], uint32(len(packet)-start-lengthSize))
	return true
}

// HasBitstreamAspectRatio reports whether the bitstream is known to state the pixel aspect ratio
// of video, as opposed to the container. prefix is the start of the first packet.
func HasBitstreamAspectRatio(video *media.Video, configuration, prefix []byte) bool {
	var width, height uint
	switch video.Codec {
	case "h264":
		width, height = parseH264AspectRatio(configuration)
	case "hevc":
		width, height = parseHEVCAspectRatio(configuration)
	case "mpeg2video":
		if _, header, _ := bytes.Cut(prefix, []byte{0, 0, 1, 0xB3}); len(header) > 3 {
			displayRatio := map[byte][2]uint{2: {4, 3}, 3: {16, 9}, 4: {221, 100}}[header[3]>>4]
			width, height = max(displayRatio[0]*uint(video.Height), 1), max(displayRatio[1]*uint(video.Width), 1)
		}
	case "vp8", "vp9", "av1":
		width, height = 1, 1
	}
	return height > 0 && math.Abs(float64(width)/float64(height)/video.PixelAspectRatio-1) < 0.01
}

// parseH264AspectRatio returns 0:0 for an invalid configuration, and 1:1 if it states no ratio.
func parseH264AspectRatio(configuration []byte) (width, height uint) {
	record, err := avc.DecodeAVCDecConfRec(configuration)
	if err != nil || len(record.SPSnalus) == 0 {
		return 0, 0
	}
	if sps, err := avc.ParseSPSNALUnit(record.SPSnalus[0], false); err != nil {
		return 0, 0
	} else if sps.VUI != nil && sps.VUI.SampleAspectRatioHeight > 0 {
		return sps.VUI.SampleAspectRatioWidth, sps.VUI.SampleAspectRatioHeight
	}
	return 1, 1
}

// parseHEVCAspectRatio is parseH264AspectRatio for HEVC.
func parseHEVCAspectRatio(configuration []byte) (width, height uint) {
	record, err := hevc.DecodeHEVCDecConfRec(configuration)
	units := record.GetNalusForType(hevc.NALU_SPS)
	if err != nil || len(units) == 0 {
		return 0, 0
	}
	if sps, err := hevc.ParseSPSNALUnit(units[0]); err != nil {
		return 0, 0
	} else if sps.VUI != nil && sps.VUI.SampleAspectRatioHeight > 0 {
		return sps.VUI.SampleAspectRatioWidth, sps.VUI.SampleAspectRatioHeight
	}
	return 1, 1
}

// ParseUint returns the big-endian integer in data.
func ParseUint(data []byte) (value uint64) {
	for _, octet := range data {
		value = value<<8 | uint64(octet)
	}
	return value
}
