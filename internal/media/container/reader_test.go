package container

import (
	"io"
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
