package objectstore

import (
	"net/http"
	"path"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/source"
)

func countAnswersOfStat(t *testing.T, store Store, name string) int {
	var count atomic.Int64
	_, _ = store.Stat(source.ObserveAnswers(t.Context(), func() { count.Add(1) }), name)
	return int(count.Load())
}

func TestEachRequestThatTheSourceAnswersIsReported(t *testing.T) {
	startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		if status, _ := strconv.Atoi(path.Base(request.URL.Path)); status == http.StatusOK {
			serveObject(writer, request)
		} else {
			writeS3Error(writer, status, "Refused")
		}
	})
	for name, expectedCount := range map[string]int{"200": 1, "404": 2, "503": 0} {
		require.Equal(t, expectedCount, countAnswersOfStat(t, openMockStore(t), name), name)
	}
	directory, err := Open(Config{Location: t.TempDir()})
	require.NoError(t, err)
	require.Equal(t, 1, countAnswersOfStat(t, directory, "missing"))
}
