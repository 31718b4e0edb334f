package scan

import (
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mp4"
)

// FragmentScan scans the video of a fragmented MP4 file while mp4.ReadTables reads its index, which lies between the packets.
// The description of the source is unknown until then, so the result is valid only if it shows nothing that needs a timestamp.
type FragmentScan struct {
	mp4.FragmentScan
	facts *Facts
}

// NewFragmentScan returns a scan of content.
func NewFragmentScan(content *Content) *FragmentScan {
	f := &FragmentScan{}
	f.Reader = container.NewHeaderReader(content.openStrictView())
	f.Start = func(trackID int64, codec string, configuration []byte) {
		description := &media.Description{Video: &media.Video{Stream: media.Stream{ID: trackID, Codec: codec}}}
		s := newScanner(Title{Data: &reader.TitleData{Description: description}}, content)
		s.mp4Index = mp4.Index{0: {}}
		s.setConfiguration(configuration)
		f.facts = s.addVisitors()
		f.Visit = func(sample container.Sample) error { return s.visitSample(0, sample, 1, 0) }
	}
	return f
}

// GetFacts returns nil unless the scan replaces Title.ScanAll for data. f can be nil.
func (f *FragmentScan) GetFacts(data *reader.TitleData) *Facts {
	video := data.Description.Video
	if f == nil || f.facts == nil || video == nil || !data.MP4.HasStream(video.Index) || len(listCaptionStreams(data)) > 0 {
		return nil
	}
	changes, _, _ := f.facts.ListSizeChanges()
	if sets := f.facts.sets; len(changes) > 0 ||
		sets != nil && (f.facts.orientations.hasMessage || sets.stream.FindChanges(nil, sets.GOPs) != nil) {
		return nil
	}
	if f.facts.video.Orientation = video.Orientation; !f.facts.CoversVideo(video) {
		return nil
	}
	return f.facts
}
