package scan

import (
	"io"
	"time"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/integrity"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/source"
)

// A bisection of an MPEG stream ends at minBisectionBytes, and at least mpegStartMargin before its target.
const minBisectionBytes, mpegStartMargin = 1 << 20, 2 * time.Second

// findMPEGStart returns an offset before the video packets from the timestamp start on.
func (s *scanner) findMPEGStart(start time.Duration) (low int64, _ error) {
	content := s.content.OpenView()
	for high := content.Size(); start != sourceStart && high-low > minBisectionBytes; {
		middle, earlyCount := (low+high)/2, 0
		demuxer := mpeg.Demuxer{Description: s.Data.Description, Visit: func(found *container.Packet) error {
			if found.StreamID != s.video.ID || !found.HasPTS {
				return nil
			} else if s.Data.ConvertTimestamp(s.Data.Description, found.Offset, found.PTS) >= start-mpegStartMargin {
				return errScanEnded
			}
			if earlyCount++; earlyCount > 1 { // One timestamp can be a transmission error.
				return errScanEnded
			}
			return nil
		}}
		if err := ignoreEnd(demuxer.Scan(io.NewSectionReader(content, 0, high), middle)); err != nil {
			return 0, err
		} else if earlyCount > 1 {
			low = middle
		} else {
			high = middle
		}
	}
	return low, nil
}

func (s *scanner) scanMPEG(start time.Duration) error {
	offset, err := s.findMPEGStart(start)
	if err != nil {
		return err
	}
	demuxer := mpeg.Demuxer{Description: s.Data.Description, Survey: s.survey, VisitGap: s.markMalformed}
	demuxer.VisitZeroRun = func(zeros source.Range) { s.content.MarkOverwritten(zeros, integrity.CauseZeros) }
	demuxer.Visit = func(found *container.Packet) error {
		if len(found.Headers) > 0 {
			return s.visitPicture(found)
		}
		s.current = packet{Packet: *found, Time: s.Data.ConvertTimestamp(s.Data.Description, found.Offset, found.PTS)}
		return s.visitCurrent()
	}
	return demuxer.Scan(s.content.OpenView(), offset)
}
