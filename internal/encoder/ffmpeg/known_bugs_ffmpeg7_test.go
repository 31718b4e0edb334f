package ffmpeg

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/segment"
)

// expectDamageWithFFmpeg7 ends the test as an expected failure if ffmpeg 7 or later is on PATH and err reports a damaged source.
func (title *testTitle) expectDamageWithFFmpeg7(t *testing.T, err error) {
	t.Helper()
	if title.encoder.runner.IsFFmpeg7OrLater() && reader.IsDamage(err) {
		knownbug.Expect(t, err)
	}
}

// probeCutOgg is probeTitle for Theora that the ffmpeg on PATH has cut within a GOP.
// It ends the test as an expected failure if that is ffmpeg 7 or later and the probe rejects the duration.
func probeCutOgg(t *testing.T, data []byte) *testTitle {
	t.Helper()
	title := newTestTitle(t, data)
	var err error
	title.Probe, err = title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
	if title.encoder.runner.IsFFmpeg7OrLater() && err != nil && strings.Contains(err.Error(), "the source lasts") {
		knownbug.Expect(t, err)
	}
	require.NoError(t, err)
	return title
}
