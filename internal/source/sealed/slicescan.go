package sealed

import (
	"context"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/bufferpool"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/gcmrange"
	"github.com/dimora/playhead/internal/source/objectstore"
)

const (
	// A slice is scanned in up to maxScanRequests parallel requests of at least minScanBytes.
	maxScanRequests, minScanBytes = 4, 1 << 20
	// largeScanBytes replaces minScanBytes under readOptions.PrefersFewRequests.
	largeScanBytes = 4 << 20
	// scanBufferBytes fits a core's L2 cache, so a scan causes neither page faults nor memory traffic.
	scanBufferBytes = 2 * gcmrange.PieceBytes
)

// locateStored returns the bytes of the object that s needs: nonceLength bytes, its ciphertext, and tagLength bytes.
func (s chunkSlice) locateStored() (stored source.Range, nonceLength, tagLength int) {
	headerBytes := s.Chunk.computeHeaderBytes()
	if s.Start == 0 && s.Chunk.ETag != "" {
		nonceLength = int(headerBytes)
	}
	if s.End == s.Chunk.Size {
		tagLength = tagBytes
	}
	stored = source.Range{Start: headerBytes + s.Start - int64(nonceLength), End: headerBytes + s.End + int64(tagLength)}
	return stored, nonceLength, tagLength
}

// splitSummary takes the bytes of locateStored, with the ciphertext replaced by its digests.
func (s chunkSlice) splitSummary(summary []byte) sliceDigests {
	_, nonceLength, tagLength := s.locateStored()
	tagOffset := len(summary) - tagLength
	return sliceDigests{StoredNonce: summary[:nonceLength], Digests: summary[nonceLength:tagOffset], StoredTag: summary[tagOffset:]}
}

// loadCiphertext reads s in one request.
func (s chunkSlice) loadCiphertext(
	ctx context.Context, store objectstore.Store, key gcmrange.Key,
) (*cachedSlice, sliceDigests, error) {
	stored, nonceLength, tagLength := s.locateStored()
	data, err := objectstore.ReadBytes(ctx, store, s.Chunk.getObject(), stored.Start, stored.Length())
	if err != nil {
		return nil, sliceDigests{}, err
	}
	ciphertext := data[nonceLength : len(data)-tagLength]
	summary := slices.Concat(data[:nonceLength], key.ComputeDigests(ciphertext), data[len(data)-tagLength:])
	return &cachedSlice{data, ciphertext}, s.splitSummary(summary), nil
}

// scanRanges reads s without keeping its ciphertext.
func (s chunkSlice) scanRanges(
	ctx context.Context, store objectstore.Store, key gcmrange.Key, prefersFewRequests bool,
) (sliceDigests, error) {
	rangeBytes := max(divideIntoPieces(s.Length(), maxScanRequests), minScanBytes)
	if prefersFewRequests {
		rangeBytes = largeScanBytes
	}
	summaries := make([][]byte, (s.Length()+rangeBytes-1)/rangeBytes)
	var requests errgroup.Group
	for index := range summaries {
		requests.Go(func() (err error) {
			scanned := chunkSlice{s.Chunk, s.LocatePiece(s.Start+int64(index)*rangeBytes, rangeBytes)}
			stored, _, _ := scanned.locateStored()
			summaries[index], err = store.ScanRange(ctx, s.Chunk.getObject(), stored, func(content io.Reader) ([]byte, error) {
				return scanned.summarizeStored(content, key)
			})
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return sliceDigests{}, err
	}
	return s.splitSummary(slices.Concat(summaries...)), nil
}

func (s chunkSlice) summarizeStored(content io.Reader, key gcmrange.Key) ([]byte, error) {
	buffer := bufferpool.Get(scanBufferBytes)
	defer bufferpool.Put(buffer)
	_, nonceLength, tagLength := s.locateStored()
	summary := make([]byte, nonceLength)
	_, err := io.ReadFull(content, summary)
	for remaining := int(s.Length()); remaining > 0 && err == nil; remaining -= len(buffer) {
		ciphertext := buffer[:min(remaining, len(buffer))]
		_, err = io.ReadFull(content, ciphertext)
		summary = append(summary, key.ComputeDigests(ciphertext)...)
	}
	if err == nil {
		_, err = io.ReadFull(content, buffer[:tagLength])
	}
	return append(summary, buffer[:tagLength]...), err
}
