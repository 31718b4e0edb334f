package matroska

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/Eyevinn/mp4ff/aac"
	"github.com/Eyevinn/mp4ff/avc"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

// Element IDs of RFC 9559 that only a description needs.
const (
	idDuration             = 0x4489
	idTrackUID             = 0x73C5
	idDefaultDuration      = 0x23E383
	idTrackTimestampScale  = 0x23314F
	idBlockAdditionMapping = 0x41E4
	idName                 = 0x536E
	idLanguage             = 0x22B59C
	idFlagDefault          = 0x88
	idFlagInterlaced       = 0x9A
	idColor                = 0x55B0
	idMatrix               = 0x55B1
	idRange                = 0x55B9
	idTransfer             = 0x55BA
	idPrimaries            = 0x55BB
	idTags                 = 0x1254C367
	idTag                  = 0x7373
	idTargets              = 0x63C0
	idTagTrackUID          = 0x63C5
	idSimpleTag            = 0x67C8
	idTagName              = 0x45A3
	idTagString            = 0x4487
)

// dispositionFlags maps ffmpeg's dispositions to the IDs of their flags.
var dispositionFlags = map[string]uint64{
	"default": idFlagDefault, "forced": 0x55AA, "hearing_impaired": 0x55AB, "visual_impaired": 0x55AC,
	"descriptions": 0x55AD, "comment": 0x55AF,
}

var plainSubtitleCodecs = map[string]string{"S_TEXT/UTF8": "subrip", "S_TEXT/ASS": "ass", "S_TEXT/SSA": "ass"}

// plainTimescale belongs to defaultTimestampScale.
const plainTimescale = 1000

func (e element) getText(id uint64) string { return strings.TrimRight(string(e.findChild(id)), "\x00") }

// DescribePlainFile returns nil unless the file has one plain video track, followed only by AAC and text tracks.
func (m *Metadata) DescribePlainFile(reader *container.Reader) *media.PlainFile {
	info, entries := m.elements[idInfo], m.listStreamEntries()
	if len(entries) == 0 || entries[0].getText(idCodecID) != "V_MPEG4/ISO/AVC" ||
		cmp.Or(info.getInteger(idTimestampScale), defaultTimestampScale) != defaultTimestampScale {
		return nil
	}
	file := &media.PlainFile{Format: media.FormatMatroska, Duration: time.Duration(m.getDeclaredTicks()*1000) * time.Microsecond}
	for _, entry := range entries {
		if len(entry.removeChildren(idContentEncodings, idTrackTimestampScale, idBlockAdditionMapping)) != len(entry) {
			return nil
		}
		file.Tracks = append(file.Tracks, m.describePlainTrack(entry))
	}
	// The first packets last up to 2 s, and can exceed the mean bit rate.
	const plannedMilliseconds = 3000
	plannedBytes := float64(m.fileSize) * plannedMilliseconds / max(m.getDeclaredTicks(), plannedMilliseconds)
	reader.PlanReads(container.Sample{Offset: m.firstCluster, Size: int64(plannedBytes)})
	video := &file.Tracks[0]
	if !m.addFirstPackets(reader, entries, file.Tracks) || len(video.Packets) == 0 {
		return nil
	}
	video.SPS = container.FindConstantSPS(entries[0].findChild(idCodecConfiguration), reader, video.Packets[0].Offset)
	if video.SPS == nil || !matchesSPS(entries[0].findChild(idVideo), video.SPS) {
		return nil
	}
	return file
}

// listTrackTags returns the tags of the track with the TrackEntry entry, by name.
func (m *Metadata) listTrackTags(entry element) map[string]string {
	tags := map[string]string{}
	for tag := range m.elements[idTags].listChildren(idTag) {
		for simple := range tag.listChildren(idSimpleTag) {
			if tag.findChild(idTargets).getInteger(idTagTrackUID) == entry.getInteger(idTrackUID) {
				tags[simple.getText(idTagName)] = simple.getText(idTagString)
			}
		}
	}
	return tags
}

func (m *Metadata) describePlainTrack(entry element) media.PlainTrack {
	track := media.PlainTrack{
		Timescale: plainTimescale, FrameDuration: time.Duration(entry.getInteger(idDefaultDuration)),
		Tags:        map[string]string{"language": cmp.Or(entry.getText(idLanguage), "eng"), "title": entry.getText(idName)},
		Disposition: map[string]int{"default": 1}, SubtitleCodec: plainSubtitleCodecs[entry.getText(idCodecID)],
	}
	for name, id := range dispositionFlags {
		if entry.findChild(id) != nil {
			track.Disposition[name] = int(entry.getInteger(id))
		}
	}
	maps.Copy(track.Tags, m.listTrackTags(entry))
	configuration, err := aac.DecodeAudioSpecificConfig(bytes.NewReader(entry.findChild(idCodecConfiguration)))
	if err == nil && entry.getText(idCodecID) == "A_AAC" {
		track.AAC = configuration
	}
	return track
}

// addFirstPackets sets the packets and the start of each of tracks, which have the TrackEntry
// elements entries. It reports whether they are readable and have no negative timestamp.
func (m *Metadata) addFirstPackets(reader *container.Reader, entries []element, tracks []media.PlainTrack) bool {
	packetCount, isPlain := 0, true
	err := scanBlocks(reader, m.firstCluster, func(trackNumber int64, sample container.Sample) bool {
		index := slices.IndexFunc(entries, func(entry element) bool { return entry.getInteger(idTrackNumber) == trackNumber })
		prefix, err := reader.ReadAtMost(sample.Offset, min(sample.Size, flagsBytes+1))
		if isPlain = index >= 0 && sample.PTS >= 0 && err == nil; !isPlain {
			return false
		}
		track, delay := &tracks[index], time.Duration(entries[index].getInteger(idCodecDelay))
		sizes, _ := parseLacing(prefix)
		for frame := range len(sizes) + 1 {
			offset := -delay
			if track.AAC != nil {
				offset += container.Timescale(track.AAC.SamplingFrequency).ConvertToDuration(int64(frame) * media.AACFrameSamples)
			}
			track.Packets = append(track.Packets, media.PlainPacket{
				PTS: sample.PTS + offset.Round(time.Millisecond).Milliseconds(), Offset: sample.Offset + flagsBytes,
				IsKeyframe: sample.IsKeyframe || index > 0,
			})
		}
		track.StartTicks = track.Packets[0].PTS
		packetCount += len(sizes) + 1
		return packetCount < media.HeadPacketCount
	})
	return isPlain && err == nil
}

// matchesSPS reports whether the Video element settings states nothing that sps does not.
func matchesSPS(settings element, sps *avc.SPS) bool {
	const interlaced, fullRange, unspecified = 1, 2, 2
	color, width, height := settings.findChild(idColor), int64(sps.Width), int64(sps.Height)
	for id, code := range map[uint64]uint{
		idMatrix: sps.VUI.MatrixCoefficients, idTransfer: sps.VUI.TransferCharacteristics, idPrimaries: sps.VUI.ColourPrimaries,
	} {
		if declared := color.getInteger(id); color.findChild(id) != nil && declared != unspecified &&
			(declared != int64(code) || !sps.VUI.ColourDescriptionFlag) {
			return false
		}
	}
	others := settings.removeChildren(
		idPixelWidth, idPixelHeight, idDisplayWidth, idDisplayHeight, idDisplayUnit, idFlagInterlaced, idColor)
	return len(others) == 0 && settings.getInteger(idFlagInterlaced) != interlaced && color.getInteger(idRange) != fullRange &&
		settings.getInteger(idPixelWidth) == width && settings.getInteger(idPixelHeight) == height &&
		cmp.Or(settings.getInteger(idDisplayWidth), width)*height == cmp.Or(settings.getInteger(idDisplayHeight), height)*width
}
