package matroska

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/source"
)

const (
	// ebmlHeaderBytes reaches the document type of any EBML header.
	ebmlHeaderBytes = 64
	// fileSearchBytes is the distance by which the search for EBML headers precedes the blocks of a scan.
	fileSearchBytes = 1 << 20
)

var ebmlSignature = binary.BigEndian.AppendUint32(nil, idEBML)

func isEBMLHeader(data []byte) bool {
	return bytes.HasPrefix(data, ebmlSignature) && (bytes.Contains(data, []byte("matroska")) || bytes.Contains(data, []byte("webm")))
}

// IsLive reports whether the segment does not state its size.
func (m *Metadata) IsLive() bool { return m.segmentEnd == unknownSize }

// GetDeclaredSize returns the end of the segment, or 0 if it is live.
func (m *Metadata) GetDeclaredSize() int64 {
	if m.IsLive() {
		return 0
	}
	return m.segmentEnd
}

// CountMissingBytes returns by how much the declared size of the segment exceeds the source.
func (m *Metadata) CountMissingBytes() int64 {
	if m.IsLive() || m.hasTrailingCues {
		return 0
	}
	return max(m.segmentEnd-m.fileSize, 0)
}

// MayHideJoin reports whether only a PassageSearch can find the recordings that were joined in the source.
// That is so for a live recording, and for one that may be truncated, because it does not end where it says.
func (m *Metadata) MayHideJoin(reader *container.Reader) (bool, error) {
	if m.IsLive() || m.hasTrailingCues || m.segmentEnd >= reader.Size() {
		return m.IsLive() || m.CountMissingBytes() > 0, nil
	}
	following, err := reader.ReadAtMost(m.segmentEnd, ebmlHeaderBytes)
	return err == nil && !isEBMLHeader(following), err
}

// FindLaterFiles returns the recordings of a source for which MayHideJoin is false, or nil. It reads nothing of an ordinary file.
func (m *Metadata) FindLaterFiles(reader *container.Reader) ([]container.Passage, error) {
	search := fileSearch{reader: reader, position: m.segmentEnd}
	err := search.advanceTo(reader.Size())
	return container.SplitAt(search.offsets, reader.Size()), err
}

// fileSearch finds the EBML headers from position on.
type fileSearch struct {
	reader   *container.Reader
	position int64
	offsets  []int64
}

// advanceTo searches at least up to the offset end. It skips each segment that states its size.
func (s *fileSearch) advanceTo(end int64) error {
	for end = min(end, s.reader.Size()); s.position < end; {
		offset, err := s.reader.FindSignature(s.position, end, ebmlSignature, ebmlHeaderBytes, isEBMLHeader)
		if s.position = offset; err != nil || offset == end {
			return err
		}
		s.offsets, s.position = append(s.offsets, offset), offset+1
		next, err := readHeader(s.reader, offset)
		if err == nil {
			next, err = readHeader(s.reader, next.getEnd())
		}
		if err == nil && next.getEnd() <= s.reader.Size() {
			s.position = next.getEnd()
		} else if err != nil && !errors.Is(err, container.ErrUnsupported) {
			return err
		}
	}
	return nil
}

// PassageSearch finds the recordings that were joined in a source, during a scan of all its blocks.
type PassageSearch struct {
	*Metadata
	files fileSearch
	// recent holds the latest blocks of the first stream. Each of restarts has the offset of the block
	// before a keyframe that, like its successor, precedes the blocks before it, and a PTS between the two.
	recent, restarts []container.Sample
}

// NewPassageSearch returns a search that reads each byte of reader after the header.
func (m *Metadata) NewPassageSearch(reader *container.Reader) *PassageSearch {
	return &PassageSearch{Metadata: m, files: fileSearch{reader: reader, position: m.firstCluster}}
}

// AddBlock takes the arguments of the visitor of Index.ScanBlocks.
func (s *PassageSearch) AddBlock(streamIndex int, sample container.Sample) error {
	if last := len(s.recent) - 1; streamIndex == 0 && last == 2*container.MaxReorderDistance {
		first, limit := s.recent[last], max(s.recent[last].PTS, sample.PTS)+int64(container.MaxTimestampStep/s.getTickDuration())
		isEarly := func(other container.Sample) bool { return other.PTS <= limit }
		if first.IsKeyframe && !slices.ContainsFunc(s.recent[:last], isEarly) {
			s.restarts = append(s.restarts, container.Sample{Offset: s.recent[last-1].Offset, PTS: limit})
		}
		s.recent = s.recent[1:]
	}
	if streamIndex == 0 {
		s.recent = append(s.recent, sample)
	}
	if sample.Offset < s.files.position {
		return nil
	}
	return s.files.advanceTo(sample.Offset + fileSearchBytes)
}

// ListPassages ends the search. It splits the source at each EBML header or, without one, at each restart. It can return nil.
func (s *PassageSearch) ListPassages() ([]container.Passage, error) {
	reader := s.files.reader
	err := s.files.advanceTo(reader.Size())
	if err != nil || s.files.offsets != nil || s.segmentEnd <= reader.Size() {
		return container.SplitAt(s.files.offsets, reader.Size()), err
	}
	var offsets []int64
	for _, restart := range s.restarts {
		cluster := container.Sample{Offset: restart.Offset, PTS: math.MaxInt64}
		for cluster.PTS > restart.PTS && cluster.Offset < reader.Size() {
			if cluster, err = findLaterCluster(reader, cluster.Offset+1); err != nil {
				return nil, err
			}
		}
		offsets = append(offsets, cluster.Offset)
	}
	passages := container.SplitAt(offsets, reader.Size())
	for index := 1; index < len(passages); index++ {
		passages[index] = append(container.Passage{{End: s.firstCluster}}, passages[index]...)
	}
	return passages, nil
}

func (m *Metadata) getTickDuration() time.Duration {
	return max(time.Duration(cmp.Or(m.elements[idInfo].getInteger(idTimestampScale), defaultTimestampScale)), 1)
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
