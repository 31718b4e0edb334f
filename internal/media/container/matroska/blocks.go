package matroska

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/dimora/playhead/internal/media/container"
)

const (
	// blockTimestampBytes lie between the track number and the flags of a block.
	blockTimestampBytes = 2
	// flagsBytes precede the payload of a sample.
	flagsBytes = 1
	// searchBytes is the size of one read in search of a cluster, and the range at which bisection ends.
	searchBytes = 256 << 10
	// maxClusterPrefixBytes covers the header, checksum and timestamp of a cluster.
	maxClusterPrefixBytes = 48
)

var clusterSignature = binary.BigEndian.AppendUint32(nil, idCluster)

// scanBlocks calls visit for each complete block from the cluster at offset on,
// until it returns false. A sample starts at the flags of its block. Clusters
// are entered without regard to their size, which a live recording leaves unknown.
func scanBlocks(reader *container.Reader, offset int64, visit func(trackNumber int64, sample container.Sample) bool) error {
	_, err := scanElements(reader, offset, visit)
	return err
}

// scanElements is scanBlocks. It also returns the offset of the element at which it has stopped.
func scanElements(
	reader *container.Reader, offset int64, visit func(trackNumber int64, sample container.Sample) bool,
) (validEnd int64, _ error) {
	var clusterTime int64
	for offset < reader.Size()-maxHeaderBytes {
		validEnd = offset
		next, err := readHeader(reader, offset)
		if err != nil {
			return validEnd, err
		}
		if offset = next.offset; next.id == idCluster {
			continue
		}
		if offset = next.getEnd(); offset > reader.Size() {
			if next.id == idSimpleBlock || next.id == idBlockGroup || next.id == idCues {
				return validEnd, nil // The recording was interrupted.
			}
			return validEnd,
				fmt.Errorf("%w: element %#x at offset %d exceeds the file", container.ErrUnsupported, next.id, next.offset)
		}
		switch next.id {
		case idTimestamp:
			data, err := reader.ReadRange(next.offset, next.size)
			if err != nil {
				return validEnd, err
			}
			clusterTime = int64(container.ParseUint(data))
		case idSimpleBlock, idBlockGroup:
			trackNumber, sample, err := readBlock(reader, next)
			if sample.PTS += clusterTime; err != nil || !visit(trackNumber, sample) {
				return validEnd, err
			}
		}
	}
	return offset, nil
}

// readBlock parses a SimpleBlock or BlockGroup. The PTS is relative to the cluster.
func readBlock(reader *container.Reader, outer header) (trackNumber int64, sample container.Sample, err error) {
	block, readSize := outer, outer.size
	if outer.id == idSimpleBlock {
		readSize = min(readSize, maxHeaderBytes)
	}
	data, err := reader.ReadRange(outer.offset, readSize)
	if err != nil {
		return 0, sample, err
	}
	if group := element(data); outer.id == idBlockGroup {
		data = group.findChild(idBlock)
		block = header{offset: outer.offset + int64(cap(group)-cap(data)), size: int64(len(data))}
		sample.Duration, sample.IsKeyframe = group.getInteger(idBlockDuration), group.findChild(idReferenceBlock) == nil
	}
	trackNumber, length := parseVarint(data)
	flagsOffset := length + blockTimestampBytes
	if length == 0 || flagsOffset >= len(data) {
		return 0, sample, fmt.Errorf("%w: invalid block at offset %d", container.ErrUnsupported, outer.offset)
	}
	const keyframeFlag = 0x80
	sample.IsKeyframe = sample.IsKeyframe || data[flagsOffset]&keyframeFlag != 0
	sample.PTS = int64(int16(binary.BigEndian.Uint16(data[length:])))
	sample.Offset, sample.Size = block.offset+int64(flagsOffset), block.size-int64(flagsOffset)
	return trackNumber, sample, nil
}

// bisectClusters returns the offset of a cluster shortly before the last one in [low, high) for which
// isEarly is true, or low. isEarly also gets the offset from which on it is known to be false.
func bisectClusters(
	reader *container.Reader, low, high int64, isEarly func(cluster container.Sample, high int64) (bool, error),
) (int64, error) {
	for high-low > searchBytes {
		middle := (low + high) / 2
		cluster, err := searchCluster(reader, middle, high)
		isLow := false
		if err == nil && cluster.Offset < high {
			isLow, err = isEarly(cluster, high)
		}
		switch {
		case err != nil:
			return 0, err
		case isLow:
			low = cluster.Offset
		default:
			high = middle
		}
	}
	return low, nil
}

// searchCluster returns the offset and time of the first cluster in [start, end). Without one, the offset is at least end.
func searchCluster(reader *container.Reader, start, end int64) (container.Sample, error) {
	for offset := start; offset < end; offset += searchBytes {
		data, err := reader.ReadAtMost(offset, searchBytes+maxClusterPrefixBytes)
		if err != nil {
			return container.Sample{}, err
		}
		for position := 0; ; position++ {
			distance := bytes.Index(data[position:], clusterSignature)
			if distance < 0 {
				break
			}
			position += distance
			if ticks, isValid := parseClusterTime(data[position:]); isValid {
				return container.Sample{Offset: offset + int64(position), PTS: ticks}, nil
			}
		}
	}
	return container.Sample{Offset: end}, nil
}

// parseClusterTime distinguishes a cluster from packet data that contains its ID.
func parseClusterTime(data []byte) (ticks int64, isValid bool) {
	const checksumBytes, maxIntegerBytes = 4, 8
	cluster := parseHeader(data, 0)
	if cluster.id == 0 || len(data) < maxClusterPrefixBytes {
		return 0, false
	}
	child := parseHeader(data[cluster.offset:], cluster.offset)
	if child.id == idCRC32 && child.size == checksumBytes {
		child = parseHeader(data[child.getEnd():], child.getEnd())
	}
	if child.id != idTimestamp || child.size > maxIntegerBytes {
		return 0, false
	}
	return int64(container.ParseUint(data[child.offset:child.getEnd()])), true
}
