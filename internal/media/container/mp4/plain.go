package mp4

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/Eyevinn/mp4ff/aac"
	"github.com/Eyevinn/mp4ff/avc"
	mp4ff "github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/media/container"
)

func (b box) hasOnlyChildren(types ...string) bool {
	for childType := range b.listAllChildren() {
		if !slices.Contains(types, childType) {
			return false
		}
	}
	return true
}

// ListPlainTracks returns nil unless the file has one plain video track, followed by at most one plain audio track.
func (t *Tables) ListPlainTracks(reader *container.Reader) (tracks []probe.PlainTrack) {
	movie := box(t.abridgedMovie).findBox("moov")
	if !movie.hasOnlyChildren("mvhd", "iods", "trak", "udta") || bytes.Contains(movie.findBox("udta"), []byte("covr")) ||
		!bytes.Contains(movie.findBox("mvhd"), identityMatrix) {
		return nil
	}
	for track := range movie.listChildren("trak") {
		plain, isPlain := t.describePlainTiming(track, movie.findBox("mvhd").getWordAfterTimes())
		if !isPlain || len(tracks) > 1 {
			return nil
		}
		if len(tracks) == 0 {
			plain.SPS = findPlainSPS(track, reader, plain.Packets[0].Offset)
		} else {
			plain.AAC = findPlainAAC(track)
		}
		tracks = append(tracks, plain)
	}
	return tracks
}

// describePlainTiming requires an enabled track without labels, whose edit list only shifts or shortens it.
func (t *Tables) describePlainTiming(track box, movieTimescale int64) (plain probe.PlainTrack, isPlain bool) {
	// Lower language codes are Macintosh ones.
	const enabledFlag, minISOLanguage, maxISOLanguage, normalRate = 1, 0x421, 0x6b5a, 1 << 16
	header, media, edits := track.findBox("tkhd"), track.findBox("mdia", "mdhd"), track.findBox("edts", "elst")
	builder, language := t.builders[header.getWordAfterTimes()], media.getWord(5)>>16
	if builder.isInvalid || len(builder.encoders) == 0 || builder.encoders[0].SampleCount < probe.PlainPacketCount ||
		!track.hasOnlyChildren("tkhd", "edts", "mdia") || header.getWord(0)&enabledFlag == 0 || movieTimescale == 0 ||
		media.getVersion() != 0 || media.getWord(3) == 0 || language < minISOLanguage || language > maxISOLanguage {
		return plain, false
	}
	plain = probe.PlainTrack{
		ID: header.getWordAfterTimes(), Timescale: media.getWord(3),
		SampleCount: track.findBox("mdia", "minf", "stbl", "stsz").getWord(2),
		MediaTicks:  builder.decodeTime, PresentedTicks: min(builder.decodeTime, media.getWord(4)),
		Language: (&mp4ff.MdhdBox{Language: uint16(language)}).GetLanguage(),
	}
	start := int64(int32(edits.getWord(3)))
	if edits != nil {
		if edits.getWord(0) != 0 || edits.getWord(1) != 1 || start < 0 || edits.getWord(4) != normalRate {
			return plain, false
		}
		plain.PresentedTicks = min(plain.PresentedTicks, (edits.getWord(2)*plain.Timescale+movieTimescale/2)/movieTimescale)
	}
	for sample := range container.DecodeSamples(builder.encoders[0].Page) {
		if plain.PacketTicks = cmp.Or(plain.PacketTicks, sample.Duration); sample.Duration != plain.PacketTicks ||
			sample.Duration <= 0 || len(plain.Packets) == probe.PlainPacketCount {
			break
		}
		packet := probe.PlainPacket{PTS: sample.PTS - start, Offset: sample.Offset, IsKeyframe: sample.IsKeyframe}
		plain.Packets = append(plain.Packets, packet)
	}
	headTicks := probe.PlainPacketCount * plain.PacketTicks
	return plain, len(plain.Packets) == probe.PlainPacketCount && start < headTicks/4 && plain.PresentedTicks >= headTicks
}

// findPlainSPS returns nil if the container or the first packet can override the SPS of the sample entry.
func findPlainSPS(track box, reader *container.Reader, firstPacketOffset int64) *avc.SPS {
	header, table := track.findBox("tkhd"), track.findBox("mdia", "minf", "stbl")
	children := table.findBox("stsd").skipBytes(2 * wordBytes).findBox("avc1").skipBytes(visualEntryBytes)
	record, recordErr := avc.DecodeAVCDecConfRec(children.findBox("avcC"))
	prefix, readErr := reader.ReadRange(firstPacketOffset, container.PacketPrefixBytes)
	if aspect := children.findBox("pasp"); recordErr != nil || readErr != nil || len(record.SPSnalus) != 1 ||
		!children.hasOnlyChildren("avcC", "pasp", "btrt", "colr") || aspect.getWord(0) != aspect.getWord(1) ||
		!table.hasOnlyChildren("stsd", "stts", "stss", "ctts", "stsc", "stsz", "stco", "co64") ||
		container.MayChangeFormat("h264", children.findBox("avcC"), prefix) {
		return nil
	}
	sps, err := avc.ParseSPSNALUnit(record.SPSnalus[0], true)
	if err != nil || sps.VUI == nil ||
		!bytes.HasSuffix(header, slices.Concat(identityMatrix, buildWords(int64(sps.Width)<<16, int64(sps.Height)<<16))) {
		return nil
	}
	colors := []byte{
		0, byte(sps.VUI.ColourPrimaries), 0, byte(sps.VUI.TransferCharacteristics), 0, byte(sps.VUI.MatrixCoefficients),
	}
	if declared := children.findBox("colr"); declared != nil && string(declared) != "nclx"+string(colors)+"\x00" {
		return nil
	}
	return sps
}

// findPlainAAC returns nil unless the sample entry holds only a valid AAC configuration.
func findPlainAAC(track box) *aac.AudioSpecificConfig {
	entries := track.findBox("mdia", "minf", "stbl", "stsd").skipBytes(2 * wordBytes)
	entry := entries.findBox("mp4a")
	configuration, err := aac.DecodeAudioSpecificConfig(bytes.NewReader(findAudioConfiguration(entries)))
	if err != nil || entry.getWord(2) != 0 || !entry.skipBytes(audioEntryBytes[0]).hasOnlyChildren("esds", "btrt") {
		return nil
	}
	return configuration
}
