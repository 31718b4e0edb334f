package matroska

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

// ebmlHeaderBytes reaches the document type of any EBML header.
const ebmlHeaderBytes = 64

var ebmlSignature = binary.BigEndian.AppendUint32(nil, idEBML)

func isEBMLHeader(data []byte) bool {
	return bytes.HasPrefix(data, ebmlSignature) && (bytes.Contains(data, []byte("matroska")) || bytes.Contains(data, []byte("webm")))
}

// FindPassages returns the files that were joined in the source, or nil. It reads nothing if the segment ends with the source.
func (m *Metadata) FindPassages(reader *container.Reader) ([]container.Passage, error) {
	start := m.segmentEnd
	if m.segmentEnd > reader.Size() {
		// A live recording does not state its size.
		if mayRestart, err := m.mayRestart(reader); !mayRestart || err != nil {
			return nil, err
		}
		start = m.firstCluster
	}
	var offsets []int64
	for start < reader.Size() {
		offset, err := reader.FindSignature(start, reader.Size(), ebmlSignature, ebmlHeaderBytes, isEBMLHeader)
		if err != nil || offset == reader.Size() {
			return container.SplitAt(offsets, reader.Size()), err
		}
		offsets, start = append(offsets, offset), offset+1
		fileHeader, err := readHeader(reader, offset)
		if err != nil || fileHeader.getEnd() >= reader.Size() {
			return nil, err
		}
		if segment, err := readHeader(reader, fileHeader.getEnd()); err != nil {
			return nil, err
		} else if segment.getEnd() <= reader.Size() {
			start = segment.getEnd()
		}
	}
	return container.SplitAt(offsets, reader.Size()), nil
}

// mayRestart reports whether the source is small, or the times of a sample of its clusters fall.
func (m *Metadata) mayRestart(reader *container.Reader) (bool, error) {
	if reader.Size() <= container.MaxScannedBytes {
		return true, nil
	}
	tick := time.Duration(cmp.Or(m.elements[idInfo].getInteger(idTimestampScale), defaultTimestampScale))
	latest := int64(0)
	for index := range int64(container.SampleCount) {
		cluster, err := findLaterCluster(reader, reader.Size()*(2*index+1)/(2*container.SampleCount))
		if err != nil || cluster.Offset < reader.Size() && time.Duration(latest-cluster.PTS)*tick > media.MaxInterleaveError {
			return true, err
		}
		latest = max(latest, cluster.PTS)
	}
	return false, nil
}

// findLaterCluster is searchCluster up to the end of the source, with small first reads.
func findLaterCluster(reader *container.Reader, start int64) (cluster container.Sample, err error) {
	parseTime := func(data []byte) (isValid bool) {
		cluster.PTS, isValid = parseClusterTime(data)
		return isValid
	}
	cluster.Offset, err = reader.FindSignature(start, reader.Size(), clusterSignature, maxClusterPrefixBytes, parseTime)
	return cluster, err
}
