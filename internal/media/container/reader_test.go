package container

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
)

const damageOffset = 1 << 20

// damagedSource fails the reads that exceed damageOffset.
type damagedSource struct{ failureCount int }

func (s *damagedSource) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset+int64(len(buffer)) <= damageOffset {
		return len(buffer), nil
	}
	s.failureCount++
	return 0, problem.Errorf(problem.SourceDamaged, "chunk 1 is missing")
}

func TestReadAheadIntoAMissingChunkIsNotRepeated(t *testing.T) {
	damaged := &damagedSource{}
	reader := NewReader(io.NewSectionReader(damaged, 0, 2*damageOffset))
	for offset := int64(0); offset < damageOffset; offset += 1024 {
		_, err := reader.ReadRange(offset, 16)
		require.NoError(t, err)
	}
	require.Equal(t, 1, damaged.failureCount)
}

type countingSource struct {
	io.ReaderAt
	readCount int
}

func (s *countingSource) ReadAt(buffer []byte, offset int64) (int, error) {
	s.readCount++
	return s.ReaderAt.ReadAt(buffer, offset)
}

func TestAdjacentSamplesTakeOneRead(t *testing.T) {
	counting, buffer := &countingSource{ReaderAt: strings.NewReader("abcdefgh")}, make([]byte, 7)
	reader := NewReader(io.NewSectionReader(counting, 0, 8))
	samples := []Sample{{Offset: 5, Size: 1}, {Offset: 6}, {Offset: 6, Size: 2}, {Offset: 0, Size: 3}, {Offset: 2, Size: 1}}
	require.NoError(t, reader.CopySamples(buffer, samples))
	require.Equal(t, "fghabcc", string(buffer))
	require.Equal(t, 3, counting.readCount)
	err := reader.CopySamples(buffer, []Sample{{Offset: 5, Size: 2}, {Offset: 7, Size: 2}})
	require.Equal(t, problem.SourceDamaged, problem.GetCode(err))
}
