package scan

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/matroska"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/media/container/mxf"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
)

// Facts is the result of a scan of all packets.
type Facts struct {
	// Survey is set for an MPEG stream.
	Survey *mpeg.Survey
	// Passages is the result of the matroska.PassageSearch.
	Passages []container.Passage
	// TrailingGap reaches from the end of the valid structure to that of the source, or is empty.
	TrailingGap source.Range

	// sizes is nil if the scan could not see the picture size of each keyframe.
	sizes *sizeVisitor
	// video is a copy of the scanned one, or nil.
	video        *media.Video
	sets         *setVisitor
	orientations *orientationVisitor
	// frames holds the PTS and the offset of each video packet that has a timestamp, until Complete.
	frames   container.SampleEncoder
	captions captionVisitor
	blocks   *matroska.Survey
	essence  *mxf.Survey
	// audioFormats is keyed by stream index.
	videoFormat  *uniformity
	audioFormats map[int]*uniformity
}

// timestamp is in the ticks of the container.
type timestamp struct{ offset, ticks int64 }

// ScanAll reads all packets of content, and continues past damage. passages is optional.
func (t Title) ScanAll(ctx context.Context, content *Content, passages *matroska.PassageSearch) (_ *Facts, err error) {
	s := newScanner(t, content)
	if description := t.Data.Description; description.IsMPEG() {
		if s.survey, err = mpeg.NewSurvey(content.OpenView(), description); err != nil {
			return nil, err
		}
	}
	facts := s.addVisitors()
	if passages != nil {
		s.visitors = append(s.visitors, func(current *packet) error { return passages.AddBlock(int(current.StreamID), current.Sample) })
	}
	if err = s.checkUnscannedChunks(); err == nil {
		err = s.scanPackets(ctx, sourceStart)
	}
	facts.TrailingGap = s.trailingGap
	if _, hasExited := errors.AsType[*process.ExitError](err); hasExited || problem.GetCode(err) == problem.SourceDamaged {
		facts.sizes, err = nil, nil // The encodes report what has stopped ffmpeg.
	}
	if passages != nil && err == nil {
		facts.Passages, err = passages.ListPassages()
	}
	return facts, err
}

// addVisitors returns the facts that the packets of s fill in.
func (s *scanner) addVisitors() *Facts {
	facts := &Facts{Survey: s.survey, essence: &s.essence, captions: s.addCaptionVisitor(), blocks: s.addBlockVisitor()}
	if s.video == nil {
		return facts
	}
	if facts.video = new(*s.video); s.Data.Matroska != nil || s.Data.Description.Format == media.FormatMPEGTS {
		s.addVideoVisitor(func(current *packet) {
			if current.HasPTS {
				facts.frames.AddSample(container.Sample{Offset: current.Offset, PTS: current.PTS})
			}
		})
	}
	if s.addUniformityVisitors(facts); s.isOpaque {
		return facts
	}
	facts.sizes = s.addSizeVisitor()
	if s.stream != nil {
		facts.sets, facts.orientations = s.addSetVisitor(), s.addOrientationVisitor()
		facts.sets.OmitsRepetitions = true
	}
	return facts
}

func (s *scanner) addVideoVisitor(visit func(*packet)) {
	s.visitors = append(s.visitors, func(current *packet) error {
		if current.IsVideo {
			visit(current)
		}
		return nil
	})
}

// addBlockVisitor returns nil unless the source is Matroska.
func (s *scanner) addBlockVisitor() *matroska.Survey {
	if s.Data.Matroska == nil {
		return nil
	}
	survey := s.Data.Matroska.NewSurvey(s.Data.Description)
	s.visitors = append(s.visitors, func(current *packet) error {
		survey.AddBlock(int(current.StreamID), current.Sample)
		return nil
	})
	return survey
}

// CoversVideo reports whether the facts apply to video, which can be nil. A probe can find a video only after the scan.
func (f *Facts) CoversVideo(video *media.Video) bool {
	return f != nil && (video == nil ||
		f.video != nil && f.video.ID == video.ID && f.video.Codec == video.Codec && f.video.Orientation == video.Orientation)
}

// Complete adds the facts to title.Data, after which no job assumes anything. content is the view from which jobs read.
func (f *Facts) Complete(ctx context.Context, title Title, content *io.SectionReader) (err error) {
	data := title.Data
	if data.Matroska != nil {
		err = data.Matroska.Complete(container.NewReader(content), title.LoadPage, data.Description, f.blocks.TakeFindings(true))
	}
	if _, captionErr := f.captions.addDistantCaptions(title); data.Description.Video == nil || reader.IgnoreDamage(err) != nil {
		return cmp.Or(reader.IgnoreDamage(err), captionErr)
	} else if captionErr != nil {
		return captionErr
	}
	video := data.Description.Video
	if video.DecoderDelay == 0 {
		video.FrameTimes, f.frames = f.listFrameTimes(data), container.SampleEncoder{}
	}
	if f.sets == nil {
		return nil
	}
	video.HasAllInheritedSets = isVideoIndexed(data)
	video.HasInBandSets = video.HasAllInheritedSets && hasSets(f.sets.GOPs)
	if _, err := setInheritedSets(data, f.sets.stream, f.sets.GOPs); err != nil {
		return err
	}
	video.InheritedOrientations, err = f.orientations.buildTable(ctx, data,
		probe.Scanner{Runner: title.Runner, Source: content, Description: data.Description})
	return reader.IgnoreDamage(err)
}

func isVideoIndexed(data *reader.TitleData) bool {
	return data.EditedVideo != nil || data.GetIndex().HasStream(data.Description.Video.Index)
}

// listFrameTimes returns media.Video.FrameTimes, or nil if the scan has not collected them.
func (f *Facts) listFrameTimes(data *reader.TitleData) (times []time.Duration) {
	repair := container.OutlierRepair{Timescale: container.Timescale(time.Second)}
	switch description := data.Description; {
	case description.Format == media.FormatMPEGPS:
		return f.Survey.ListFrameTimes(data.Layout)
	case data.Matroska != nil:
		repair.Timescale, repair.DeclaredEnd = data.Matroska.Timescale, data.Matroska.DeclaredEnd
	case description.Format != media.FormatMPEGTS:
		return nil
	}
	times = slices.Grow(times, f.frames.SampleCount)
	repair.Visit = func(sample container.Sample) bool {
		times = append(times, repair.Timescale.ConvertToDuration(sample.PTS))
		return true
	}
	for frame := range container.DecodeSamples(f.frames.Page) {
		if data.Matroska == nil {
			frame.PTS = int64(data.ConvertTimestamp(data.Description, frame.Offset, frame.PTS))
		}
		repair.AddSample(container.Sample{PTS: frame.PTS})
	}
	repair.Flush()
	return times
}
