package mpeg

import (
	"bytes"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/Eyevinn/mp4ff/aac"
	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/hevc"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/segment"
)

// CopyIndex implements container.CopyIndex for the H.264, HEVC and AAC of an indexed transport stream.
// A sample reaches from the first to the last transport packet of a PES packet with a timestamp, and of those that continue it.
type CopyIndex struct {
	Index       Index
	Layout      Layout
	Description *media.Description
	Content     *io.SectionReader

	isUnchecked bool
}

// counterMask selects the continuity counter from the fourth byte of a transport packet.
const counterMask = 0x0F

// DisableChecks implements container.CheckingIndex.
func (i CopyIndex) DisableChecks() container.CopyIndex {
	i.isUnchecked = true
	return i
}

// HasStream implements container.CopyIndex.
func (i CopyIndex) HasStream(streamIndex int) bool { return i.Index[streamIndex].HasStart }

// ListExtents implements container.CopyIndex. It yields nothing if the index omits an interval. The sizes include other streams.
func (i CopyIndex) ListExtents(pages container.Pages, stream *media.Stream, _ int64) iter.Seq[container.Extent] {
	var extents []container.Extent
	var last container.Sample
	for sample := range container.DecodeSamples(pages[i.Index[stream.Index].Page]) {
		if extents != nil && sample.PTS != last.PTS+last.Duration {
			break
		}
		last, extents = sample, append(extents, container.Extent{
			Start: timescale.ConvertToDuration(sample.PTS), Offset: sample.Offset, Bytes: sample.Size, StartsWithKeyframe: true,
		})
	}
	if last.Duration != lastIntervalTicks {
		extents = nil
	}
	return slices.Values(extents)
}

// FindExcerpt implements container.CopyIndex.
func (i CopyIndex) FindExcerpt(
	reader *container.Reader, loadPage container.PageLoader, timeRange media.TimeRange,
) (*container.Excerpt, error) {
	intervals, err := i.Index.FindExcerpt(loadPage, timeRange)
	if err != nil {
		return nil, err
	} else if intervals == nil {
		return nil, fmt.Errorf("%w: the timestamps before %s are irregular", container.ErrUnsupported, timeRange.End)
	}
	selection := container.Selection{Start: timescale.ConvertToTicks(timeRange.Start), End: timescale.ConvertToTicks(timeRange.End)}
	isAudio := timeRange.Kind == segment.KindAudio
	excerpt := &container.Excerpt{Timescale: timescale}
	err = i.scanSamples(reader, intervals.Offset, timeRange.Stream.ID, excerpt, func(sample container.Sample) bool {
		sample.IsKeyframe = isAudio || sample.Offset == intervals.Offset
		return selection.AddSample(sample) && (!isAudio || sample.PTS <= selection.End)
	})
	excerpt.Samples = selection.GetSamples()
	return excerpt, err
}

// scanSamples calls visit for the samples of the stream with pid from the seek point at offset on, until it returns false.
// It adds their losses to excerpt.
func (i CopyIndex) scanSamples(
	reader *container.Reader, offset, pid int64, excerpt *container.Excerpt, visit func(container.Sample) bool,
) error {
	data, err := reader.ReadAtMost(offset, int64(syncPacketCount*slices.Max(packetSizes)))
	if err != nil {
		return err
	}
	_, packetSize := findTransportPacket(data, min(len(data), 1))
	var sample container.Sample
	var previous previousPacket
	for ; offset+transportPacketBytes <= reader.Size(); offset += int64(packetSize) {
		packet, err := reader.ReadRange(offset, transportPacketBytes)
		switch {
		case err != nil:
			return err
		case packetSize == 0 || packet[0] != transportSyncByte:
			return fmt.Errorf("%w: no transport packet starts at offset %d", container.ErrUnsupported, offset)
		case parsePID(packet) != pid || packet[3]&payloadFlag == 0:
			previous.precedesTable = previous.precedesTable || parsePID(packet) == 0
			continue
		case packet[1]&unitStartFlag != 0:
			var head [maxHeaderBytes]byte
			copy(head[:], packet[min(findPayloadOffset(packet), len(packet)):])
			if fields := findTimestampFields(head[:]); fields != nil {
				previous.recordLoss(packet, offset, sample, excerpt)
				if sample.Size > 0 && !visit(sample) {
					return nil
				}
				sample = container.Sample{Offset: offset, PTS: i.Layout.convertTicks(i.Description, offset, parseTimestamp(fields))}
			}
		}
		previous = previousPacket{counter: packet[3], hasStuffing: isStuffed(packet)}
		sample.Size = offset + transportPacketBytes - sample.Offset
	}
	if sample.Size > 0 {
		visit(sample)
	}
	return nil
}

// previousPacket describes the latest transport packet of a stream.
type previousPacket struct {
	counter byte
	// hasStuffing marks the end of a PES packet.
	hasStuffing bool
	// precedesTable means that a program association table has followed it, as at the start of a joined file.
	precedesTable bool
}

// recordLoss takes the packet at offset, which follows sample. It changes excerpt unless the counter continues or restarts.
func (p previousPacket) recordLoss(packet []byte, offset int64, sample container.Sample, excerpt *container.Excerpt) {
	isRestart := isDiscontinuity(packet) || p.precedesTable && packet[3]&counterMask <= 1
	if sample.Size == 0 || isRestart || (packet[3]-p.counter)&counterMask == 1 {
		return
	}
	if excerpt.OffsetsAfterLoss = append(excerpt.OffsetsAfterLoss, offset); !p.hasStuffing {
		excerpt.TruncatedOffsets = append(excerpt.TruncatedOffsets, sample.Offset)
	}
}

// parseAdaptationField returns the adaptation field of a transport packet, without its length. It can be empty.
func parseAdaptationField(packet []byte) (field []byte, isPresent bool) {
	const lengthOffset = 4
	end := min(findPayloadOffset(packet), len(packet))
	return packet[min(lengthOffset+1, end):end], end > lengthOffset
}

func isDiscontinuity(packet []byte) bool {
	field, _ := parseAdaptationField(packet)
	return len(field) > 0 && field[0]&0x80 != 0
}

// isStuffed reports whether an adaptation field only fills the packet, or has more bytes than its flags and a PCR.
func isStuffed(packet []byte) bool {
	const pcrBytes = 6
	field, isPresent := parseAdaptationField(packet)
	return isPresent && (len(field) == 0 || field[0] == 0 || len(field) > 1+pcrBytes)
}

// joinPayloads returns the bytes of the elementary stream in a sample. It fails if a transport packet is damaged or lost.
func joinPayloads(sample []byte) (data []byte, _ error) {
	const errorFlag = 0x80
	sizeIndex := slices.IndexFunc(packetSizes, func(size int) bool {
		return (len(sample)-transportPacketBytes)%size == 0 && (len(sample) <= size || sample[size] == transportSyncByte)
	})
	if sizeIndex < 0 || len(sample) < transportPacketBytes {
		return nil, fmt.Errorf("%w: %d bytes are not whole transport packets", container.ErrUnsupported, len(sample))
	}
	data, counter := make([]byte, 0, len(sample)), sample[3]
	for packet := range slices.Chunk(sample, packetSizes[sizeIndex]) {
		if parsePID(packet) != parsePID(sample) || packet[3]&payloadFlag == 0 {
			continue
		}
		payload := packet[min(findPayloadOffset(packet), transportPacketBytes):transportPacketBytes]
		startsUnit := packet[1]&unitStartFlag != 0
		if packet[1]&errorFlag != 0 || (packet[3]-counter)&counterMask != 0 || startsUnit && len(payload) <= packetPrefixBytes {
			return nil, fmt.Errorf("%w: a transport packet is damaged or lost", container.ErrUnsupported)
		} else if startsUnit {
			payload = findPayload(payload)
		}
		data, counter = append(data, payload...), counter+1
	}
	return data, nil
}

// SplitFrames implements container.CopyIndex. It gives NAL units their lengths, and removes ADTS headers.
func (i CopyIndex) SplitFrames(sample []byte) (frames [][]byte, _ error) {
	data, err := joinPayloads(sample)
	if err != nil {
		return nil, err
	} else if parsePID(sample) == i.Description.Video.ID {
		if !i.isUnchecked && len(h264.TrimPadding(data)) > 0 && bytes.TrimLeft(data, "\x00")[0] != 1 {
			return nil, fmt.Errorf("%w: a PES packet with a timestamp starts within a NAL unit", container.ErrUnsupported)
		}
		for unit := range (container.PacketFormat{}).ListUnits(data) {
			if unit = h264.TrimPadding(unit); len(unit) > 0 {
				frames = append(frames, unit)
			}
		}
		return [][]byte{h264.JoinUnits(frames)}, nil
	}
	for len(data) > 0 {
		header, offset, err := aac.DecodeADTSHeader(bytes.NewReader(data))
		if err != nil || offset > 0 || int(header.HeaderLength)+int(header.PayloadLength) > len(data) {
			return nil, fmt.Errorf("%w: a PES packet does not hold whole ADTS frames", container.ErrUnsupported)
		} else if !i.isUnchecked && !i.matchesStream(header, parsePID(sample)) {
			return nil, fmt.Errorf("%w: the AAC changes to object type %d at %d Hz",
				container.ErrUnsupported, header.ObjectType, header.Frequency())
		}
		data = data[header.HeaderLength:]
		frames, data = append(frames, data[:header.PayloadLength]), data[header.PayloadLength:]
	}
	return frames, nil
}

// matchesStream reports whether header states AAC-LC at the sample rate of the audio with pid. Its channels are often wrong.
func (i CopyIndex) matchesStream(header *aac.ADTSHeader, pid int64) bool {
	return header.ObjectType == aac.AAClc && slices.ContainsFunc(i.Description.Audio, func(audio *media.Audio) bool {
		return audio.ID == pid && audio.SampleRate == int64(header.Frequency())
	})
}

// ReadCodecConfiguration implements container.CopyIndex.
func (i CopyIndex) ReadCodecConfiguration(loadPage container.PageLoader, streamIndex int) (_ []byte, err error) {
	var record interface{ Encode(io.Writer) error }
	switch video, sets := i.Description.Video, i.Index[streamIndex].Configuration; {
	case streamIndex != video.Index:
		if record, err = i.readAudioConfiguration(loadPage, streamIndex); err != nil {
			return nil, err
		}
	case video.Codec == "h264":
		spsUnits, ppsUnits := avc.GetParameterSetsFromByteStream(sets)
		record, err = avc.CreateAVCDecConfRec(spsUnits, ppsUnits, true)
	default:
		vpsUnits, spsUnits, ppsUnits := hevc.GetParameterSetsFromByteStream(sets)
		created, createErr := hevc.CreateHEVCDecConfRec(vpsUnits, spsUnits, ppsUnits, true, true, true, true)
		record, err = &created, createErr
	}
	var encoded bytes.Buffer
	if err != nil || record.Encode(&encoded) != nil {
		return nil, fmt.Errorf("%w: stream %d has no valid configuration", container.ErrUnsupported, streamIndex)
	}
	return encoded.Bytes(), nil
}

// readAudioConfiguration returns what the first ADTS header of a stream states.
func (i CopyIndex) readAudioConfiguration(loadPage container.PageLoader, streamIndex int) (*aac.AudioSpecificConfig, error) {
	page, err := loadPage(i.Index[streamIndex].Page)
	if err != nil {
		return nil, err
	}
	offset := slices.Collect(container.DecodeSamples(page))[0].Offset
	packet, err := container.NewHeaderReader(i.Content).ReadRange(offset, transportPacketBytes)
	if err != nil {
		return nil, err
	}
	data, _ := joinPayloads(packet)
	header, _, err := aac.DecodeADTSHeader(bytes.NewReader(data))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", container.ErrUnsupported, err)
	}
	return &aac.AudioSpecificConfig{
		ObjectType: header.ObjectType, ChannelConfiguration: header.ChannelConfig, SamplingFrequency: header.Frequency(),
	}, nil
}
