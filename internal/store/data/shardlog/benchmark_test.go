package shardlog

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkOpen opens as many files as 10 TB of shards take. Open does not read their content.
func BenchmarkOpen(b *testing.B) {
	log := &Log{directory: b.TempDir()}
	for number := range FileID(10e12) / maxFileBytes {
		require.NoError(b, os.WriteFile(log.getPath(number*maxFileBytes), []byte{0}, 0o600))
	}
	b.ReportAllocs()
	for b.Loop() {
		openLog(b, log.directory).Close()
	}
}
