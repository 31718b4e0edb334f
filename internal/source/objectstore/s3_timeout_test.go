package objectstore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/wait"
)

func TestSlowResponseThatKeepsArrivingIsNotRestarted(t *testing.T) {
	const byteCount, byteInterval = 15, 100 * time.Millisecond
	startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		for wait.Sleep(request.Context(), byteInterval) == nil {
			_, _ = writer.Write([]byte{0})
			_ = http.NewResponseController(writer).Flush()
		}
	})
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	errComplete := errors.New("the response is complete")
	_, err := openMockStore(t).ScanRange(ctx, Object{Name: "film.mp4"}, source.Range{End: byteCount},
		func(body io.Reader) ([]byte, error) {
			_, err := io.CopyN(io.Discard, body, byteCount)
			cancel(cmp.Or(err, errComplete))
			return nil, err
		})
	symptom := context.Cause(ctx)
	require.Error(t, symptom, "no response arrived: %v", err)
	if errors.Is(symptom, errComplete) {
		symptom = nil
	}
	knownbug.Report(t, symptom)
}
