package matroska

import (
	"cmp"
	"errors"
	"slices"

	"github.com/dimora/playhead/internal/media/container"
)

// MaxProbedCueBytes is the size up to which a probe calls FindLongCues.
const MaxProbedCueBytes = maxScanBytes

// AwaitsLongCues reports whether a search can miss a subtitle that FindLongCues would list.
func (i *Index) AwaitsLongCues() bool {
	for _, track := range i.Tracks {
		if track.Subtitles.AwaitsLongCues {
			return true
		}
	}
	return false
}

// HasLongCues reports whether FindLongCues has listed a subtitle.
func (i *Index) HasLongCues() bool {
	for _, track := range i.Tracks {
		if len(track.Subtitles.LongCues) > 0 {
			return true
		}
	}
	return false
}

// FindLongCues reads the whole source, and sets SubtitleTrack.LongCues of each track that awaits them.
// It calls reportProgress after each few megabytes, and stops at its error or at a malformed element.
func (i *Index) FindLongCues(reader *container.Reader, reportProgress func() error) error {
	const stepBytes = 1 << 20
	blocks := map[int64][]container.Sample{}
	for _, track := range i.Tracks {
		if track.Subtitles.AwaitsLongCues {
			blocks[track.Number] = []container.Sample{}
		}
	}
	// Each checkpoint has the highest timestamp before its offset.
	var checkpoints []container.Sample
	var latest int64
	var progressErr error
	reader.PlanReads()
	err := scanBlocks(reader, i.FirstCluster, func(trackNumber int64, sample container.Sample) bool {
		if sample.Offset >= int64(len(checkpoints))*stepBytes {
			if checkpoints = append(checkpoints, container.Sample{Offset: sample.Offset, PTS: latest}); len(checkpoints)%8 == 0 {
				progressErr = reportProgress()
			}
		}
		if latest = max(latest, sample.PTS); blocks[trackNumber] != nil {
			blocks[trackNumber] = append(blocks[trackNumber], sample)
		}
		return progressErr == nil
	})
	checkpoints = append(checkpoints, container.Sample{Offset: reader.Size(), PTS: latest})
	for streamIndex, track := range i.Tracks {
		track.Subtitles.LongCues, track.Subtitles.AwaitsLongCues = selectLongCues(blocks[track.Number], checkpoints), false
		i.Tracks[streamIndex] = track
	}
	if errors.Is(err, container.ErrUnsupported) {
		return nil
	}
	return cmp.Or(err, progressErr)
}

// selectLongCues returns the blocks that subtitleSearch.addUnindexedBlocks does not reach from their ends.
func selectLongCues(blocks, checkpoints []container.Sample) (cues []container.Sample) {
	for index, block := range blocks {
		end := block.PTS + block.Duration
		position, _ := slices.BinarySearchFunc(checkpoints[:len(checkpoints)-1], end,
			func(checkpoint container.Sample, ticks int64) int { return cmp.Compare(checkpoint.PTS, ticks) })
		distance, isOverlapped := checkpoints[position].Offset-block.Offset, index+1 < len(blocks) && blocks[index+1].PTS < end
		if distance > maxScanBytes || distance > minScanBytes && isOverlapped {
			cues = append(cues, block)
		}
	}
	return cues
}
