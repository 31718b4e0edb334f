package matroska

import (
	"cmp"
	"errors"
	"math"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

// FindDisplacedAudio reports whether a search can take blocks of stream for a gap, because they lie far from the other tracks'
// blocks of their time. It reads the whole source, but only if the search assumes that the track is interleaved.
// It calls reportProgress after each few megabytes, and stops at its error.
func (i *Index) FindDisplacedAudio(
	reader *container.Reader, loadPage container.PageLoader, stream *media.Stream, reportProgress func() error,
) (isDisplaced bool, _ error) {
	const reportBytes = 8 << 20
	if !i.HasStream(stream.Index) || reader.Size() < container.SearchBytes {
		return false, nil
	}
	search := &trackSearch{
		index: i, reader: reader, loadPage: loadPage, timeRange: media.TimeRange{Stream: stream, Kind: segment.KindAudio},
	}
	if duration, err := search.readTaggedDuration(); duration != 0 || err != nil {
		return false, err
	} else if endsEarly, err := search.endsEarly(); !endsEarly {
		return false, err
	}
	maxDistance := i.Timescale.ConvertToTicks(media.MaxInterleaveError)
	// latestTicks holds the highest timestamp of the track under true, and of the other tracks under false.
	latestTicks := map[bool]int64{true: math.MinInt64, false: math.MinInt64}
	ownOffset, reportedOffset := i.FirstCluster, i.FirstCluster
	var hasLongGap, hasDistantBlock bool
	var progressErr error
	reader.PlanReads()
	damageErr, err := scanReadableBlocks(reader, i.FirstCluster, func(trackNumber int64, sample container.Sample) bool {
		isOwn := trackNumber == search.getTrack().Number
		if hasLongGap = hasLongGap || sample.Offset-ownOffset >= container.SearchBytes; isOwn {
			ownOffset = sample.Offset
		}
		hasDistantBlock = hasDistantBlock || sample.PTS+maxDistance < latestTicks[!isOwn]
		if latestTicks[isOwn] = max(latestTicks[isOwn], sample.PTS); sample.Offset-reportedOffset >= reportBytes {
			reportedOffset, progressErr = sample.Offset, reportProgress()
		}
		isDisplaced = hasLongGap && hasDistantBlock
		return !isDisplaced && progressErr == nil
	})
	if isDisplaced || errors.Is(err, container.ErrUnsupported) {
		return isDisplaced, nil
	}
	return false, cmp.Or(err, progressErr, damageErr)
}
