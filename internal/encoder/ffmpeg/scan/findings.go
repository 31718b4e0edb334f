package scan

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/matroska"
	"github.com/dimora/playhead/internal/media/inheritance"
)

const findingsFormat = 1

// findings is the stored content of encoder.ScanRecord.Findings.
type findings struct {
	Format int
	// PassageIndex is 0 for a source without passages.
	PassageIndex int
	// GOPs is set if one of them has a parameter set. With IsLastPartial, the last holds only the keyframe of the next record.
	GOPs          []inheritance.Packet
	IsLastPartial bool
	// ConfiguredSets is nil if a scan without an index has not begun at the start of the source.
	ConfiguredSets [][]byte
	Blocks         matroska.Findings
	Captions       captionVisitor
}

// ApplyRecords adds the findings of records to data, and reports whether one of them was new. The records can overlap,
// but must hold all findings from media time 0 on. loadPage is that of the whole title.
func ApplyRecords(
	data *reader.TitleData, records []encoder.ScanRecord, loadPage container.PageLoader,
) (hasChanged bool, _ error) {
	merged := map[int]*mergedFindings{}
	for _, record := range records {
		var found findings
		if record.Findings == nil {
			continue
		} else if err := gob.NewDecoder(bytes.NewReader(record.Findings)).Decode(&found); err != nil {
			return false, fmt.Errorf("decode the findings of a scan: %w", err)
		} else if found.Format != findingsFormat || found.PassageIndex >= max(len(data.Passages), 1) {
			return false, fmt.Errorf("the findings of a scan have format %d and passage %d", found.Format, found.PassageIndex)
		}
		if merged[found.PassageIndex] == nil {
			merged[found.PassageIndex] = &mergedFindings{gops: map[time.Duration]rankedGOP{}, captions: captionVisitor{}}
		}
		merged[found.PassageIndex].addFindings(found, record.Kind)
	}
	for index, found := range merged {
		title := Title{Data: data, LoadPage: loadPage}
		if data.Passages != nil {
			passage := &data.Passages[index]
			title.Data = &passage.Data
			title.LoadPage = func(page uint32) ([]byte, error) { return loadPage(passage.FirstPage + page) }
		}
		hasOwnChange, err := found.applyFindings(title)
		if hasChanged = hasChanged || hasOwnChange; err != nil {
			return false, err
		}
	}
	return hasChanged, nil
}

// mergedFindings holds the findings of all records of one passage.
type mergedFindings struct {
	// gops is keyed by timestamp.
	gops           map[time.Duration]rankedGOP
	configuredSets [][]byte
	blocks         []matroska.Findings
	captions       captionVisitor
}

// rankedGOP is a GOP and how much of it was read: 0 for its keyframe, and otherwise 1 plus the kind of the scan.
type rankedGOP struct {
	inheritance.Packet
	rank int
}

func (m *mergedFindings) addFindings(found findings, kind encoder.ScanKind) {
	for index, gop := range found.GOPs {
		rank := 1 + int(kind)
		if found.IsLastPartial && index == len(found.GOPs)-1 {
			rank = 0
		}
		if known, isKnown := m.gops[gop.Time]; !isKnown || known.rank < rank {
			m.gops[gop.Time] = rankedGOP{gop, rank}
		}
	}
	if m.blocks = append(m.blocks, found.Blocks); found.ConfiguredSets != nil {
		m.configuredSets = found.ConfiguredSets
	}
	for streamIndex, samples := range found.Captions {
		m.captions.addSamples(streamIndex, samples)
	}
}

func (m *mergedFindings) applyFindings(title Title) (hasChanged bool, err error) {
	for _, blocks := range m.blocks {
		hasChanged = title.Data.Matroska != nil && title.Data.Matroska.AddFindings(blocks) || hasChanged
	}
	var hasOtherCaptions, hasOtherSets bool
	if hasOtherCaptions, err = m.captions.addDistantCaptions(title); err != nil || len(m.gops) == 0 {
		return hasChanged || hasOtherCaptions, err
	} else if !title.Data.Description.Video.AwaitsAudit {
		return hasChanged || hasOtherCaptions, nil // The probe has read more than the records.
	}
	var packets []inheritance.Packet
	for _, instant := range slices.Sorted(maps.Keys(m.gops)) {
		packets = append(packets, m.gops[instant].Packet)
	}
	stream := inheritance.NewByteStream(title.Data.Description.Video.Codec)
	stream.ConfiguredSets = m.configuredSets
	hasOtherSets, err = setInheritedSets(title.Data, stream, packets)
	return hasChanged || hasOtherCaptions || hasOtherSets, err
}
