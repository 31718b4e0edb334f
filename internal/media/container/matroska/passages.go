package matroska

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/source"
)

const (
	// ebmlHeaderBytes reaches the document type of any EBML header.
	ebmlHeaderBytes = 64
	// headBytes covers a first recording that has only one cluster.
	headBytes = 6 << 20
	// maxClusterReordering is the largest fall of the times of sampled clusters that causes no search for restarts.
	maxClusterReordering = 2 * time.Second
)

var ebmlSignature = binary.BigEndian.AppendUint32(nil, idEBML)

func isEBMLHeader(data []byte) bool {
	return bytes.HasPrefix(data, ebmlSignature) && (bytes.Contains(data, []byte("matroska")) || bytes.Contains(data, []byte("webm")))
}

// FindPassages returns the recordings that were joined in the source, or nil. It reads nothing of an ordinary file.
func (m *Metadata) FindPassages(reader *container.Reader) ([]container.Passage, error) {
	if m.segmentEnd <= reader.Size() {
		return m.findFilesAfterSegment(reader)
	}
	// A live recording does not state its size.
	if mayRestart, err := m.mayRestart(reader); !mayRestart || err != nil {
		return nil, err
	}
	if passages, err := findLaterFiles(reader, m.firstCluster); passages != nil || err != nil {
		return passages, err
	}
	return m.findRestarts(reader)
}

// findFilesAfterSegment is FindPassages for a declared size within the source. A truncated first file ends before that.
func (m *Metadata) findFilesAfterSegment(reader *container.Reader) ([]container.Passage, error) {
	start := m.segmentEnd
	following, err := reader.ReadAtMost(start, ebmlHeaderBytes)
	if err != nil {
		return nil, err
	} else if len(following) > 0 && !isEBMLHeader(following) {
		if mayRestart, err := m.mayRestart(reader); err != nil {
			return nil, err
		} else if mayRestart {
			start = m.firstCluster
		}
	}
	return findLaterFiles(reader, start)
}

// findRestarts splits a segment at each keyframe of its first track that, like its successor, precedes the blocks before it.
func (m *Metadata) findRestarts(reader *container.Reader) ([]container.Passage, error) {
	entries, step := m.listStreamEntries(), int64(container.MaxTimestampStep/m.getTickDuration())
	if len(entries) == 0 {
		return nil, nil
	}
	var recent, restarts []container.Sample
	ownNumber := entries[0].getInteger(idTrackNumber)
	err := scanBlocks(reader, m.firstCluster, func(trackNumber int64, sample container.Sample) bool {
		if trackNumber != ownNumber {
			return true
		}
		if last := len(recent) - 1; last == 2*container.MaxReorderDistance {
			first, limit := recent[last], max(recent[last].PTS, sample.PTS)+step
			isEarly := func(other container.Sample) bool { return other.PTS <= limit }
			if first.IsKeyframe && !slices.ContainsFunc(recent[:last], isEarly) {
				restarts = append(restarts, container.Sample{Offset: recent[last-1].Offset, PTS: limit})
			}
			recent = recent[1:]
		}
		recent = append(recent, sample)
		return true
	})
	var offsets []int64
	for _, restart := range restarts {
		cluster := container.Sample{Offset: restart.Offset, PTS: math.MaxInt64}
		for err == nil && cluster.PTS > restart.PTS && cluster.Offset < reader.Size() {
			cluster, err = findLaterCluster(reader, cluster.Offset+1)
		}
		offsets = append(offsets, cluster.Offset)
	}
	if err != nil {
		return nil, err
	}
	passages := container.SplitAt(offsets, reader.Size())
	for index := 1; index < len(passages); index++ {
		passages[index] = append(container.Passage{{End: m.firstCluster}}, passages[index]...)
	}
	return passages, nil
}

func (m *Metadata) getTickDuration() time.Duration {
	return max(time.Duration(cmp.Or(m.elements[idInfo].getInteger(idTimestampScale), defaultTimestampScale)), 1)
}

// findLaterFiles splits the source at each EBML header from start on.
func findLaterFiles(reader *container.Reader, start int64) ([]container.Passage, error) {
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

// mayRestart reports whether the source is small, another file starts within its head, or the times of its sampled clusters fall.
func (m *Metadata) mayRestart(reader *container.Reader) (bool, error) {
	if reader.Size() <= container.MaxScannedBytes {
		return true, nil
	}
	headEnd := min(m.firstCluster+headBytes, reader.Size())
	if isJoined, err := hasEBMLHeader(reader, m.firstCluster, headEnd); isJoined || err != nil {
		return true, err
	}
	// A restart shows if the recording before it is longer than the distance of the samples, so that distance grows with the offset.
	last, err := (&Index{FirstCluster: m.firstCluster}).findClusterBefore(reader, reader.Size(), 0)
	previous := container.Sample{Offset: m.firstCluster}
	for offset, latest := m.firstCluster, int64(0); err == nil; {
		var cluster container.Sample
		if cluster, err = findLaterCluster(reader, offset); err != nil || cluster.Offset >= reader.Size() {
			break
		} else if time.Duration(latest-cluster.PTS)*m.getTickDuration() > maxClusterReordering {
			return true, nil
		}
		// After a start with a high bit rate, another recording can reach the time of previous before the next sample.
		elapsed := int64(float64(cluster.Offset-previous.Offset) / float64(max(last.Offset, 1)) * float64(last.PTS))
		if time.Duration(previous.PTS-elapsed)*m.getTickDuration() <= maxClusterReordering {
			start, end := max(previous.Offset, headEnd), min(cluster.Offset, container.MaxScannedBytes)
			if isJoined, err := hasEBMLHeader(reader, start, end); isJoined || err != nil {
				return true, err
			}
		}
		previous = cluster
		next := min(cluster.Offset+min(cluster.Offset/2, reader.Size()/container.SampleCount), last.Offset)
		offset, latest = max(next, cluster.Offset+1), max(latest, cluster.PTS)
	}
	return false, err
}

// hasEBMLHeader reports whether a file starts between the offsets start and end.
func hasEBMLHeader(reader *container.Reader, start, end int64) (bool, error) {
	if start >= end {
		return false, nil
	}
	offset, err := reader.FindSignature(start, end, ebmlSignature, ebmlHeaderBytes, isEBMLHeader)
	return offset < end, err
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

// FindResumption returns the header of m with the clusters of reader after offset, or container.ErrUnsupported.
func (m *Metadata) FindResumption(reader *container.Reader, offset int64) (container.Resumption, error) {
	const idVoid = 0xEC
	cluster, err := searchCluster(reader, offset, reader.Size())
	if err != nil || cluster.Offset >= reader.Size() {
		return container.Resumption{}, cmp.Or(err, container.ErrUnsupported)
	}
	padding := container.Padding{Range: source.Range{Start: m.firstCluster, End: cluster.Offset}}
	padding.Header = buildElementHeader(idVoid, padding.Length()-int64(len(buildElementHeader(idVoid, 0))))
	return container.Resumption{Ranges: container.Passage{{End: reader.Size()}}, Padding: padding}, nil
}
