package executor

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

type damagedCatalog struct{ fake.Catalog }

func (c damagedCatalog) Open(ctx context.Context, name, revision string) (source.File, error) {
	file, err := c.Catalog.Open(ctx, name, revision)
	return damagedFile{file}, err
}

type damagedFile struct{ source.File }

func (damagedFile) ReadAt(context.Context, []byte, int64) (int, error) {
	return 0, problem.Errorf(problem.SourceDamaged, "chunk 0 is missing")
}

// readingProber records whether its read has cancelled it.
type readingProber struct {
	fake.Encoder
	isCancelled bool
}

func (p *readingProber) Probe(ctx context.Context, _ segment.TitleRef, file source.File) (encoder.Probe, error) {
	_, err := file.ReadAt(ctx, make([]byte, 1), 0)
	p.isCancelled = ctx.Err() != nil
	return encoder.Probe{}, err
}

func TestProbeWithoutAClaimStopsAtAMissingChunk(t *testing.T) {
	prober := &readingProber{}
	executor := New(Config{Catalog: damagedCatalog{}, Profile: testProfile, Store: emptyStore{}, Encoder: prober})
	t.Cleanup(executor.Close)
	require.Equal(t, problem.IncompleteProbe, problem.GetCode(executor.runProbe(t.Context(), testTitle, 0)))
	require.True(t, prober.isCancelled)
}
