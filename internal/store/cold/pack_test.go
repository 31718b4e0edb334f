package cold

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

var testEntries = []model.Entry{
	{Key: segment.Key{Index: 1}, Digest: segment.Digest{7}, Size: 300, IsSealed: true},
	{Key: segment.Key{Index: 2}, Size: 5, Provenance: []byte("p")},
}

var encodedTestRows = slices.Concat(
	make([]byte, 21), []byte{1, 7}, make([]byte, 31), []byte{0xac, 2, 1},
	make([]byte, 21), []byte{2}, make([]byte, 32), []byte{5, 2, 1, 'p'})

func findTestRow(t *testing.T, decoded *table, key segment.Key) tableRow {
	row, isFound := decoded.findRow(key)
	require.True(t, isFound)
	return row
}

func TestTableOfFormat1HoldsObjectsOfEpoch0(t *testing.T) {
	encoded := slices.Concat([]byte("playhead-pack-1\n"), encodedTestRows)
	pack := model.Pack{Size: len(encoded) + 305, TableSize: len(encoded), TableDigest: segment.ComputeDigest(encoded)}
	rows, err := decodeTable(pack, encoded)
	require.NoError(t, err)
	for _, expected := range testEntries {
		actual := findTestRow(t, rows, expected.Key).entry
		actual.Pack, actual.Revision = nil, 0
		require.Equal(t, expected, actual)
	}
}

func TestTableHasFormat2(t *testing.T) {
	restored := model.Entry{Key: segment.Key{Index: 3}, Epochs: segment.EpochRange{First: 300}}
	pack, encoded := encodeTable(model.PackName{}, "", append(slices.Clone(testEntries), restored))
	require.Equal(t, slices.Concat([]byte("playhead-pack-2\n"), encodedTestRows,
		make([]byte, 21), []byte{3}, make([]byte, 32), []byte{0, 4, 0xac, 2}), encoded)
	rows, err := decodeTable(pack, encoded)
	require.NoError(t, err)
	require.Equal(t, pack.Size-5, findTestRow(t, rows, testEntries[1].Key).offset)
	require.True(t, findTestRow(t, rows, testEntries[0].Key).entry.IsSealed)
	require.Equal(t, restored.Epochs, findTestRow(t, rows, restored.Key).entry.Epochs)

	laterFormat := bytes.Replace(encoded, []byte("pack-2"), []byte("pack-3"), 1)
	_, err = decodeTable(pack, laterFormat)
	require.ErrorIs(t, err, ErrDamaged)
	pack.TableDigest = segment.ComputeDigest(laterFormat)
	_, err = decodeTable(pack, laterFormat)
	require.ErrorContains(t, err, "pack-3")
	require.NotErrorIs(t, err, ErrDamaged)
}

func TestTitleIDIsAnEmptyRow(t *testing.T) {
	id := segment.EncodeTitleID(strings.Repeat(" ", segment.MaxTitleNameBytes))
	pack, encoded := encodeTable(model.PackName{}, id, testEntries)
	rows, err := decodeTable(pack, encoded)
	require.NoError(t, err)
	require.Equal(t, pack.TableSize, findTestRow(t, rows, testEntries[0].Key).offset)
	require.Equal(t, id, decodeTitleID(encoded[:min(len(encoded), maxTitleRowEnd)], segment.HashTitle(id)))
	require.Empty(t, decodeTitleID(encoded, segment.HashTitle("another title")))
	require.Empty(t, decodeTitleID(encoded[:100], segment.HashTitle(id)))
}

func FuzzDecodeTable(f *testing.F) {
	_, seed := encodeTable(model.PackName{}, "a", testEntries)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		pack := model.Pack{Size: len(encoded) + 305, TableSize: len(encoded), TableDigest: segment.ComputeDigest(encoded)}
		decoded, err := decodeTable(pack, encoded)
		for offset := 0; err == nil && offset < len(decoded.rows); offset++ {
			key, _ := segment.DecodeKey(encoded[decoded.rows[offset].inTable:][:segment.KeySize])
			row, _ := decoded.findRow(key)
			require.LessOrEqual(t, row.offset+getDataSize(row.entry), pack.Size)
		}
	})
}

func TestCheckLocationRejectsFilesAndOtherURLs(t *testing.T) {
	for _, location := range []string{"pack_test.go", "gs://bucket", "s3:/bucket", "s3://", "s3://key:secret@bucket"} {
		require.Error(t, CheckLocation(location), location)
	}
	require.NoError(t, CheckLocation("a new directory"))
}
