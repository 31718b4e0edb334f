package matroska

import (
	"bytes"
	"slices"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

const (
	// bitmapHeaderBytes precede the codec's own configuration in a Video for Windows track.
	bitmapHeaderBytes = 40
	// vfwScanBlockCount is the number of blocks, of any track, in which the order of the timestamps is examined.
	vfwScanBlockCount = 200
)

// correctVFWTrack returns the TrackEntry with which excerpts of a video track decode rightly. ffmpeg takes the
// timestamps of a Video for Windows track for decode times. They are that only if the track comes from an AVI file.
func (i *Index) correctVFWTrack(reader *container.Reader, video *media.Video, entry element) (element, error) {
	if !bytes.HasPrefix(entry.findChild(idCodecID), []byte("V_MS/VFW/FOURCC")) {
		return entry, nil
	}
	var samples []container.Sample
	blockCount, hasPTS := 0, false
	err := scanBlocks(reader, i.FirstCluster, func(trackNumber int64, sample container.Sample) bool {
		if blockCount++; trackNumber == entry.getInteger(idTrackNumber) && (sample.IsKeyframe || len(samples) > 0) {
			hasPTS = hasPTS || len(samples) > 0 && sample.PTS < samples[len(samples)-1].PTS
			samples = append(samples, sample)
		}
		return blockCount < vfwScanBlockCount
	})
	if len(samples) == 0 || err != nil {
		return entry, err
	}
	if video.Start = i.Timescale.ConvertToDuration(samples[0].PTS); !hasPTS {
		video.UseDecodeTimes()
	}
	if video.Codec != "mpeg4" {
		return entry, nil
	}
	packet, err := reader.ReadRange(samples[0].Offset+flagsBytes, samples[0].Size-flagsBytes)
	configuration := entry.findChild(idCodecConfiguration)
	if header := findMPEG4Header(packet); len(configuration) == bitmapHeaderBytes && len(header) > 0 {
		configuration = slices.Concat(configuration, header) // Later keyframes can lack it.
	}
	if hasPTS {
		entry = append(entry.removeChildren(idCodecID), buildElement(idCodecID, []byte("V_MPEG4/ISO/ASP"))...)
		configuration, i.HasVFWPresentationTimes = configuration[min(bitmapHeaderBytes, len(configuration)):], true
	}
	return append(entry.removeChildren(idCodecConfiguration), buildElement(idCodecConfiguration, configuration)...), err
}

// findMPEG4Header returns what precedes the first group or picture of packet.
func findMPEG4Header(packet []byte) []byte {
	const groupCode, pictureCode = 0xB3, 0xB6
	header, _, hasPicture := bytes.Cut(packet, []byte{0, 0, 1, pictureCode})
	if header, _, _ = bytes.Cut(header, []byte{0, 0, 1, groupCode}); !hasPicture || !bytes.HasPrefix(header, []byte{0, 0, 1}) {
		return nil
	}
	return header
}
