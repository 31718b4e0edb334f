package mp4

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/Eyevinn/mp4ff/aac"
	"github.com/Eyevinn/mp4ff/avc"
	mp4ff "github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/media"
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

// plainPacketCount is the length of media.PlainTrack.Packets.
const plainPacketCount = media.HeadPacketCount / 2

// DescribePlainFile returns nil unless the file has one plain video track, followed only by plain audio tracks.
func (t *Tables) DescribePlainFile(reader *container.Reader) *media.PlainFile {
	file := &media.PlainFile{Format: media.FormatMP4}
	movie := t.movie
	if !movie.hasOnlyChildren("mvhd", "iods", "trak", "udta") || bytes.Contains(movie.findBox("udta"), []byte("covr")) ||
		!bytes.Contains(movie.findBox("mvhd"), identityMatrix) {
		return nil
	}
	for track := range movie.listChildren("trak") {
		plain, isPlain := t.describePlainTiming(track, movie.findBox("mvhd").getWordAfterTimes(), len(file.Tracks) > 0)
		if !isPlain {
			return nil
		}
		if len(file.Tracks) == 0 {
			plain.SPS = findPlainSPS(track, reader, plain.Packets[0].Offset)
		} else {
			plain.AAC = findPlainAAC(track, plain.Timescale)
		}
		file.Tracks = append(file.Tracks, plain)
	}
	return file
}

// describePlainTiming requires a track without labels, whose edit list only shifts or shortens it.
func (t *Tables) describePlainTiming(track box, movieTimescale int64, isAudio bool) (plain media.PlainTrack, isPlain bool) {
	// Lower language codes are Macintosh ones.
	const enabledFlag, minISOLanguage, maxISOLanguage, normalRate = 1, 0x421, 0x6b5a, 1 << 16
	header, mediaHeader, edits := track.findBox("tkhd"), track.findBox("mdia", "mdhd"), track.findBox("edts", "elst")
	builder, language := t.builders[header.getWordAfterTimes()], mediaHeader.getWord(5)>>16
	if builder.isInvalid || len(builder.encoders) == 0 || builder.encoders[0].SampleCount < plainPacketCount ||
		!track.hasOnlyChildren("tkhd", "edts", "mdia") || movieTimescale == 0 ||
		mediaHeader.getVersion() != 0 || mediaHeader.getWord(3) == 0 || language < minISOLanguage || language > maxISOLanguage {
		return plain, false
	}
	plain = media.PlainTrack{
		ID: header.getWordAfterTimes(), Timescale: mediaHeader.getWord(3),
		SampleCount: track.findBox("mdia", "minf", "stbl", "stsz").getWord(2),
		MediaTicks:  builder.decodeTime, PresentedTicks: min(builder.decodeTime, mediaHeader.getWord(4)),
		Tags:        map[string]string{"language": (&mp4ff.MdhdBox{Language: uint16(language)}).GetLanguage()},
		Disposition: map[string]int{"default": int(header.getWord(0) & enabledFlag)},
	}
	start := int64(int32(edits.getWord(3)))
	if edits != nil {
		if edits.getWord(0) != 0 || edits.getWord(1) != 1 || start < 0 || edits.getWord(4) != normalRate {
			return plain, false
		}
		plain.PresentedTicks = min(plain.PresentedTicks, (edits.getWord(2)*plain.Timescale+movieTimescale/2)/movieTimescale)
	}
	var packetTicks, tolerance int64
	if isAudio {
		packetTicks, tolerance = media.AACFrameSamples, media.AACFrameSamples/8 // Its timestamps can have been rounded.
	}
	for sample := range container.DecodeSamples(builder.encoders[0].Page) {
		packetTicks = cmp.Or(packetTicks, sample.Duration)
		if max(sample.Duration-packetTicks, packetTicks-sample.Duration) > tolerance ||
			sample.Duration <= 0 || len(plain.Packets) == plainPacketCount {
			break
		}
		packet := media.PlainPacket{PTS: sample.PTS - start, Offset: sample.Offset, IsKeyframe: sample.IsKeyframe}
		plain.Packets = append(plain.Packets, packet)
	}
	plain.FrameDuration = container.Timescale(plain.Timescale).ConvertToDuration(packetTicks)
	headTicks := plainPacketCount * packetTicks
	return plain, len(plain.Packets) == plainPacketCount && start < headTicks/4 && plain.PresentedTicks >= headTicks
}

// findPlainSPS returns nil if the container or the first packet can override the SPS of the sample entry.
func findPlainSPS(track box, reader *container.Reader, firstPacketOffset int64) *avc.SPS {
	header, table := track.findBox("tkhd"), track.findBox("mdia", "minf", "stbl")
	children := table.findBox("stsd").skipBytes(2 * wordBytes).findBox("avc1").skipBytes(visualEntryBytes)
	sps := container.FindConstantSPS(children.findBox("avcC"), reader, firstPacketOffset)
	if aspect := children.findBox("pasp"); sps == nil ||
		!children.hasOnlyChildren("avcC", "pasp", "btrt", "colr") || aspect.getWord(0) != aspect.getWord(1) ||
		!table.hasOnlyChildren("stsd", "stts", "stss", "ctts", "stsc", "stsz", "stco", "co64") ||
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

// findPlainAAC returns nil unless the sample entry holds only a valid AAC configuration whose sample rate is timescale.
func findPlainAAC(track box, timescale int64) *aac.AudioSpecificConfig {
	entries := track.findBox("mdia", "minf", "stbl", "stsd").skipBytes(2 * wordBytes)
	entry := entries.findBox("mp4a")
	configuration, err := aac.DecodeAudioSpecificConfig(bytes.NewReader(findAudioConfiguration(entries)))
	if err != nil || entry.getWord(2) != 0 || !entry.skipBytes(audioEntryBytes[0]).hasOnlyChildren("esds", "btrt") ||
		int64(configuration.SamplingFrequency) != timescale {
		return nil
	}
	return configuration
}
