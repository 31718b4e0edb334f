package reader

import (
	"encoding/json"
	"errors"
	"io"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/cea608"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/matroska"
	"github.com/dimora/playhead/internal/media/container/mp4"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/media/container/mxf"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// ErrTitleDataFormat means that the encoder data of a manifest does not have TitleDataFormat.
var ErrTitleDataFormat = errors.New("another release wrote the encoder data of the manifest")

// UnreadableSuffix describes the part of a title from its first unreadable chunk on.
type UnreadableSuffix struct {
	// FirstIndex is the first encoded segment that could need it.
	FirstIndex uint32
	Cause      string
	// PlayableRanges holds the later segments that need no unreadable chunk.
	PlayableRanges []segment.Range `json:",omitempty"`
}

// LimitJob returns job up to the first segment that d.Suffix excludes, and the error for that segment.
func (d *TitleData) LimitJob(job encoder.Job) (_ encoder.Job, suffixErr error) {
	s := d.Suffix
	if s == nil {
		return job, nil
	}
	end := s.FirstIndex
	// An embedded subtitle can start in a gap and last beyond it.
	isEmbeddedSubtitle := job.Track.Kind() == segment.KindSubtitles && job.Track.Ordinal() < len(d.Description.Subtitles)
	for _, playable := range s.PlayableRanges {
		if playable.Start <= job.Segments.Start && !isEmbeddedSubtitle {
			end = playable.End
		}
	}
	if job.Segments.End <= end {
		return job, nil
	}
	job.Segments.End = max(job.Segments.Start, end)
	return job, problem.Errorf(problem.SourceDamaged, "segment %d of %s is not playable: %s", job.Segments.End, job.Track, s.Cause)
}

// TitleDataFormat is the version of TitleData and of the index pages.
const TitleDataFormat = 2

// TitleData is stored as Manifest.EncoderData. Two probes are compared by encoder.CompareFields.
type TitleData struct {
	Format      int
	Description *media.Description
	// At most one of MP4, Matroska and Layout is set.
	MP4      mp4.Index       `json:",omitempty"`
	Matroska *matroska.Index `json:",omitempty"`
	mpeg.Layout
	// MPEG and MXF are set by the index pass of such a source.
	MXF  mxf.Index  `json:",omitempty" output:"-"`
	MPEG mpeg.Index `json:",omitempty" output:"-"`
	// PCM indexes uncompressed audio that MP4 lacks. Only encodes use it. Earlier releases omit it.
	PCM mp4.Index `json:",omitempty" output:"-"`
	// EditedVideo indexes a video stream that MP4 lacks. Only encodes use it.
	EditedVideo *mp4.EditedVideo `json:",omitempty"`
	// IsRetimed is the result of mp4.Tables.IsRetimed.
	IsRetimed bool `json:",omitempty"`
	// IsComplete means that the probe has read every readable packet.
	IsComplete bool `json:",omitempty" output:"-"`
	// HasAllJumps means that Layout is that of a full probe.
	HasAllJumps bool `json:",omitempty" output:"-"`
	// SampledStreamIDs holds the MPEG streams of which the probe has read a packet, played or not. Earlier releases omit it.
	SampledStreamIDs []int64 `json:",omitempty" output:"-"`
	// Program is set for a transport stream whose program maps were only sampled.
	Program *mpeg.Program `json:",omitempty" output:"-"`
	// Passages is set instead of the fields above for a joined source. Description then only lists the tracks.
	Passages []Passage `json:",omitempty"`
	// Patches corrects an MP4, AVI or Ogg file for ffmpeg.
	Patches []mp4.Patch `json:",omitempty"`
	// Remux is nil unless the title has copied tracks.
	Remux *remux.Plan `json:",omitempty"`
	// SidecarPages holds the page number of each sidecar's cues.
	SidecarPages []uint32 `json:",omitempty" output:"-"`
	// DistantCaptions is keyed by stream index. Only a full probe sets it.
	DistantCaptions map[int]cea608.Distant `json:",omitempty"`
	// UnreadRanges holds ranges that the probe could not read, because their chunks were missing or damaged.
	UnreadRanges []source.Range `json:",omitempty" output:"-"`
	// Suffix is set if Passages omits such a range.
	Suffix *UnreadableSuffix `json:",omitempty"`
}

// GetIndex returns an index that has no stream if the container is not indexed.
func (d *TitleData) GetIndex() container.Index {
	if d.Matroska != nil {
		return d.Matroska
	}
	return d.MP4
}

// NewRemuxSource returns the source of the copied tracks. content and loadPage are those of the title.
func (d *TitleData) NewRemuxSource(content *io.SectionReader, loadPage container.PageLoader) *remux.Source {
	source := &remux.Source{Content: content, Description: d.Description, Index: d.GetIndex(), LoadPage: loadPage}
	if d.Description.Format == media.FormatMPEGTS && d.MPEG != nil {
		source.Index = mpeg.CopyIndex{Index: d.MPEG, Layout: d.Layout, Description: d.Description, Content: content}
	}
	return source
}

// DecodeTitleData parses manifest.EncoderData. The caller owns the result.
func DecodeTitleData(manifest *segment.Manifest) (data TitleData, _ error) {
	if err := json.Unmarshal(manifest.EncoderData, &data); err != nil || data.Format != TitleDataFormat {
		return data, ErrTitleDataFormat
	}
	return data, nil
}
