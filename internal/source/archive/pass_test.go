package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/blockcache"
	"github.com/dimora/playhead/internal/source/sealed"
	"github.com/dimora/playhead/internal/source/sequential"
)

// passChunkBytes gives each chunk a whole piece and a short one.
const passChunkBytes = sequential.PieceBytes + 100_001

type memoryDigestStore struct {
	records sync.Map
	saveErr error
	saves   sync.WaitGroup
}

func (s *memoryDigestStore) findRecord(number uint32) []byte {
	stored, _ := s.records.Load(number)
	record, _ := stored.([]byte)
	return record
}

func (s *memoryDigestStore) LoadRecord(_ context.Context, number uint32) ([]byte, error) {
	return s.findRecord(number), nil
}

func (s *memoryDigestStore) ReadRecord(ctx context.Context, number uint32) ([]byte, error) {
	return s.LoadRecord(ctx, number)
}

func (s *memoryDigestStore) SaveRecord(_ context.Context, number uint32, record []byte) (bool, error) {
	_, wasStored := s.records.LoadOrStore(number, record)
	return !wasStored, s.saveErr
}

func (s *memoryDigestStore) GetID() any { return s }

func (*memoryDigestStore) ReadOtherRecords(context.Context, uint32) ([][]byte, error) {
	return nil, nil
}

func (s *memoryDigestStore) StartSave(save func(context.Context)) bool {
	s.saves.Go(func() { save(context.Background()) })
	return true
}

func (f *fixture) runPass(ctx context.Context) error {
	opened, err := f.openTitle("film.playhead")
	require.NoError(f, err)
	_, pass := sequential.Start(ctx)
	defer pass.Close()
	_, err = pass.Finish(opened)
	return err
}

func testPass(t *testing.T, f *fixture) {
	plaintext := generateBytes(3, 3*passChunkBytes+5)
	f.writeGCMTitle(plaintext, passChunkBytes)
	for _, name := range []string{"plain.mp4", "single.age", "age-chunks.playhead"} {
		f.writeTitle(name, plaintext)
	}
	for _, name := range []string{"plain.mp4", "single.age", "age-chunks.playhead", "film.playhead"} {
		opened, err := f.openTitle(name)
		require.NoError(t, err)
		ctx, pass := sequential.Start(t.Context())
		bytesAtOpen, bytesInCache := getReadBytes(opened), getCatalog(opened).CountCacheBytes()
		random := rand.New(rand.NewPCG(1, 2))
		for offset := int64(0); offset < opened.Size(); {
			length := 1 + random.IntN(1<<random.IntN(23))
			expected, actual := make([]byte, length), make([]byte, length)
			expectedCount, expectedErr := bytes.NewReader(plaintext).ReadAt(expected, offset)
			count, err := opened.ReadAt(ctx, actual, offset)
			require.Equal(t, expectedErr, err)
			require.True(t, bytes.Equal(expected[:expectedCount], actual[:count]), "%s at offset %d", name, offset)
			offset += int64(count) + random.Int64N(1<<random.IntN(22))
		}
		damage, err := pass.Finish(opened)
		require.NoError(t, err)
		require.Empty(t, damage)
		require.InEpsilon(t, len(plaintext), getReadBytes(opened)-bytesAtOpen, 0.001, name)
		require.Equal(t, bytesInCache, getCatalog(opened).CountCacheBytes(), name)

		head := make([]byte, 100)
		_, err = opened.ReadAt(ctx, head, 0)
		require.NoError(t, err)
		require.Equal(t, plaintext[:100], head, "a read behind the window")
		pass.Close()
		_, err = opened.ReadAt(ctx, head, opened.Size()-100)
		require.ErrorIs(t, err, context.Canceled)
	}
}

func testPassOverDamage(t *testing.T, f *fixture) {
	plaintext := generateBytes(4, 5*passChunkBytes)
	f.writeGCMTitle(plaintext, passChunkBytes)
	store := &memoryDigestStore{}
	ctx := sealed.WithDigestStore(t.Context(), store)
	err := f.runPass(ctx) // Stored digests must not replace the next pass's own.
	require.NoError(t, err)
	require.NoError(t, f.writer.Store.Delete(t.Context(), "film/1"))
	f.writeObject("film/3", flipBit(f.readObject("film/3"), passChunkBytes-5))
	opened, err := f.openTitle("film.playhead")
	require.NoError(t, err)
	passContext, pass := sequential.Start(ctx)
	defer pass.Close()
	for index := range int64(5) {
		data, err := io.ReadAll(io.NewSectionReader(source.NewReader(passContext, opened), index*passChunkBytes, 1000))
		if index%2 == 1 {
			requireProblem(t, err, problem.SourceDamaged, "chunk")
			require.Empty(t, data)
		} else {
			require.NoError(t, err)
			require.Equal(t, plaintext[index*passChunkBytes:][:1000], data)
		}
	}
	damage, err := pass.Finish(opened)
	require.NoError(t, err)
	require.Len(t, damage, 2)
	require.Equal(t, source.Range{Start: passChunkBytes, End: 2 * passChunkBytes}, damage[0].Range)
	require.Equal(t, source.Range{Start: 3 * passChunkBytes, End: 4 * passChunkBytes}, damage[1].Range)
	require.ErrorContains(t, damage[0].Err, "is missing")
	require.ErrorContains(t, damage[1].Err, "is damaged")

	store.saveErr = errors.New("the store is full")
	err = f.runPass(ctx)
	require.ErrorIs(t, err, store.saveErr)
}

// A version ends once a failed read of its probe succeeds, so no failure may depend on the size of a load.
func testIntactBlocksBesideDamage(t *testing.T, f *fixture) {
	const intactBytes = 2 * blockcache.BlockBytes
	plaintext := generateBytes(6, 6*blockcache.BlockBytes)
	f.writeTitle("single.age", plaintext)
	require.NoError(t, f.writer.WriteChunkedTitle(t.Context(), f.statReplaced("film.playhead"), bytes.NewReader(plaintext), 4<<20))
	for name, object := range map[string]string{"single.age": "single.age", "film.playhead": f.listChunkNames("film.playhead")[0]} {
		f.writeObject(object, flipBit(f.readObject(object), intactBytes+10_000))
		passContext, pass := sequential.Start(t.Context())
		defer pass.Close()
		for _, ctx := range []context.Context{passContext, source.PreferFewRequests(t.Context())} {
			opened, err := f.openTitle(name)
			require.NoError(t, err)
			data := make([]byte, intactBytes)
			for _, offset := range []int{0, intactBytes + blockcache.BlockBytes} {
				_, err = opened.ReadAt(ctx, data, int64(offset))
				require.NoError(t, err, name)
				require.True(t, bytes.Equal(plaintext[offset:][:intactBytes], data), name)
			}
			_, err = opened.ReadAt(ctx, data, 1)
			requireProblem(t, err, problem.SourceDamaged, "damaged")
		}
	}
}

func testStoredDigests(t *testing.T, f *fixture) {
	const offset = passChunkBytes + 2_000_000
	plaintext := generateBytes(5, 3*passChunkBytes)
	f.writeGCMTitle(plaintext, passChunkBytes)
	countReadBytes := func(store *memoryDigestStore) int {
		catalog := f.openCatalog()
		require.NoError(t, readFilm(sealed.WithDigestStore(t.Context(), store), t, catalog, plaintext, offset))
		store.saves.Wait()
		return int(catalog.sliceHolder.ReadBytes.Load())
	}
	played, indexed := &memoryDigestStore{}, &memoryDigestStore{}
	require.Equal(t, passChunkBytes, countReadBytes(played))
	err := f.runPass(sealed.WithDigestStore(t.Context(), indexed))
	require.NoError(t, err)
	original := f.readObject("film/1")
	for _, store := range []*memoryDigestStore{played, indexed} {
		require.Zero(t, countReadBytes(store))
		for defect, stored := range map[string][]byte{
			"is swapped": f.readObject("film/2"), "is damaged": flipBit(original, offset-passChunkBytes+50),
		} {
			f.writeObject("film/1", stored)
			err := readFilm(sealed.WithDigestStore(t.Context(), store), t, f.openCatalog(), plaintext, offset)
			requireProblem(t, err, problem.SourceDamaged, defect)
		}
		f.writeObject("film/1", original)
	}

	record, otherChunk := played.findRecord(1), &memoryDigestStore{}
	require.NoError(t, readFilm(sealed.WithDigestStore(t.Context(), otherChunk), t, f.openCatalog(), plaintext, 0))
	otherChunk.saves.Wait()
	renumbered := append(bytes.Clone(record[:5]), otherChunk.findRecord(0)[5:]...)
	for _, damaged := range [][]byte{
		{}, record[:7], record[:len(record)-1], flipBit(record, 0), flipBit(record, 5), flipBit(record, len(record)/2), renumbered,
	} {
		played.records.Store(uint32(1), damaged)
		require.Equal(t, passChunkBytes, countReadBytes(played), "a damaged record costs a read")
	}
}
