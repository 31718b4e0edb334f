package mp4

import (
	"bytes"
	"fmt"

	mp4ff "github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/media/container"
)

// visualEntryBytes precede the children of a visual sample entry.
const visualEntryBytes = 78

// audioEntryBytes precede the children of an audio sample entry, by its QuickTime version.
var audioEntryBytes = map[int64]int{0: 28, 1: 44, 2: 64}

func (b box) skipBytes(count int) box { return b[min(count, len(b)):] }

// ReadCodecConfiguration implements container.Index.
func (i Index) ReadCodecConfiguration(loadPage container.PageLoader, streamIndex int) ([]byte, error) {
	header, err := loadPage(i[streamIndex].HeaderPage)
	if err != nil {
		return nil, err
	}
	entries := box(header).findBox("moov", "trak", "mdia", "minf", "stbl", "stsd").skipBytes(2 * wordBytes)
	for _, types := range [][2]string{
		{"avc1", "avcC"}, {"avc3", "avcC"}, {"hvc1", "hvcC"}, {"hev1", "hvcC"}, {"vp09", "vpcC"}, {"av01", "av1C"},
	} {
		if record := entries.findBox(types[0]).skipBytes(visualEntryBytes).findBox(types[1]); record != nil {
			return record, nil
		}
	}
	if configuration := findAudioConfiguration(entries); configuration != nil {
		return configuration, nil
	} else if record := entries.findBox("Opus").skipBytes(audioEntryBytes[0]).findBox("dOps"); record != nil {
		return record, nil
	}
	return nil, fmt.Errorf("%w: stream %d has no known unencrypted sample entry", container.ErrUnsupported, streamIndex)
}

// findAudioConfiguration returns the AudioSpecificConfig in the children of an stsd box, or nil.
func findAudioConfiguration(entries box) []byte {
	entry := entries.findBox("mp4a")
	children := entry.skipBytes(audioEntryBytes[entry.getWord(2)>>16])
	for _, descriptor := range []box{children.findBox("esds"), children.findBox("wave", "esds")} {
		decoded, err := mp4ff.DecodeBox(0, bytes.NewReader(buildBox("esds", descriptor)))
		if esds, isValid := decoded.(*mp4ff.EsdsBox); err == nil && isValid &&
			esds.DecConfigDescriptor != nil && esds.DecConfigDescriptor.DecSpecificInfo != nil {
			return esds.DecConfigDescriptor.DecSpecificInfo.DecConfig
		}
	}
	return nil
}

// SplitFrames implements container.Index.
func (Index) SplitFrames(sample []byte) ([][]byte, error) { return [][]byte{sample}, nil }
