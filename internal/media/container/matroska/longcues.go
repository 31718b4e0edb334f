package matroska

import (
	"cmp"
	"errors"
	"slices"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/problem"
)

// damageStepBytes is the distance between the attempts to read on after an unreadable chunk.
const damageStepBytes = 1 << 20

// AwaitsLongCues reports whether a search can miss a subtitle that FindLongCues would list.
func (i *Index) AwaitsLongCues() bool {
	for _, track := range i.Tracks {
		if track.Subtitles.AwaitsLongCues {
			return true
		}
	}
	return false
}

// CountLongCues returns the number of subtitles that FindLongCues has listed.
func (i *Index) CountLongCues() (count int) {
	for _, track := range i.Tracks {
		count += len(track.Subtitles.LongCues)
	}
	return count
}

// FindLongCues reads the whole source, and sets SubtitleTrack.LongCues of each track that awaits them. After each few megabytes,
// it updates them and calls reportProgress. It stops at its error or at a malformed element.
// It returns the error of an unreadable chunk only after it has read the others.
func (i *Index) FindLongCues(reader *container.Reader, reportProgress func() error) error {
	const stepBytes, stepsPerReport = 1 << 20, 8
	blocks := map[int64][]container.Sample{}
	for _, track := range i.Tracks {
		if track.Subtitles.AwaitsLongCues {
			blocks[track.Number] = []container.Sample{}
		}
	}
	// Each checkpoint has the highest timestamp before its offset.
	var checkpoints []container.Sample
	setLongCues := func(isComplete bool) {
		for streamIndex, track := range i.Tracks {
			if track.Subtitles.AwaitsLongCues {
				track.Subtitles.LongCues, track.Subtitles.AwaitsLongCues = selectLongCues(blocks[track.Number], checkpoints), !isComplete
				i.Tracks[streamIndex] = track
			}
		}
	}
	var latest int64
	var progressErr error
	reader.PlanReads()
	damageErr, err := scanReadableBlocks(reader, i.FirstCluster, func(trackNumber int64, sample container.Sample) bool {
		if sample.Offset >= int64(len(checkpoints))*stepBytes {
			checkpoints = append(checkpoints, container.Sample{Offset: sample.Offset, PTS: latest})
			if len(checkpoints)%stepsPerReport == 0 {
				setLongCues(false)
				progressErr = reportProgress()
			}
		}
		if latest = max(latest, sample.PTS); blocks[trackNumber] != nil {
			blocks[trackNumber] = append(blocks[trackNumber], sample)
		}
		return progressErr == nil
	})
	if errors.Is(err, container.ErrUnsupported) {
		err = nil
	}
	if err = cmp.Or(err, progressErr); err == nil {
		checkpoints = append(checkpoints, container.Sample{Offset: reader.Size(), PTS: latest})
		setLongCues(true)
	}
	return cmp.Or(err, damageErr)
}

// scanReadableBlocks is scanBlocks that resumes at the first cluster after an unreadable chunk, whose error is damageErr.
func scanReadableBlocks(
	reader *container.Reader, offset int64, visit func(trackNumber int64, sample container.Sample) bool,
) (damageErr, err error) {
	for err == nil && offset < reader.Size() {
		var cluster container.Sample
		if cluster, err = searchCluster(reader, offset, reader.Size()); err == nil {
			err = scanBlocks(reader, cluster.Offset, func(trackNumber int64, sample container.Sample) bool {
				offset = sample.Offset
				return visit(trackNumber, sample)
			})
		}
		if problem.GetCode(err) != problem.SourceDamaged {
			break
		}
		damageErr, err, offset = cmp.Or(damageErr, err), nil, offset+damageStepBytes
	}
	return damageErr, err
}

// selectLongCues returns the blocks that subtitleSearch.addUnindexedBlocks does not reach from their ends.
func selectLongCues(blocks, checkpoints []container.Sample) (cues []container.Sample) {
	for _, block := range blocks {
		end := block.PTS + block.Duration
		position, _ := slices.BinarySearchFunc(checkpoints[:len(checkpoints)-1], end,
			func(checkpoint container.Sample, ticks int64) int { return cmp.Compare(checkpoint.PTS, ticks) })
		if checkpoints[position].Offset-block.Offset > container.SearchBytes {
			cues = append(cues, block)
		}
	}
	return cues
}
