package ffmpeg

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/joined"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
)

// maxDurationChange is the largest difference between two measurements of one duration.
const maxDurationChange = 100 * time.Millisecond

const (
	// maxPassageRangeCount bounds the processes of a probe, and the size of the manifest.
	maxPassageRangeCount = 1024
	passageConcurrency   = 4
)

// findPassages returns the recordings that were joined in the source, or nil. It also returns the program of
// each, or of the whole source, if the search of a transport stream can have missed a passage.
func (p *titleProbe) findPassages(ctx context.Context) (passages []container.Passage, programs []mpeg.Program, err error) {
	content := source.NewReader(ctx, p.file)
	if format := p.data.Description.Format; p.pass != nil && p.facts == nil && p.tables == nil && p.metadata == nil &&
		format != "avi" && format != "mxf" {
		// The search reads all of such a container in order, and so does ffprobe later.
		content, p.source = p.pass.OpenView(), p.openWholeSource(ctx)
	}
	switch description, reader := p.data.Description, container.NewReader(content); {
	case p.tables != nil:
		passages = p.tables.ListPassages()
	case p.metadata != nil:
		passages, err = p.findMatroskaPassages(ctx, reader)
	case description.Format == "ogg":
		passages, err = joined.FindOggPassages(reader, p.needsAllPackets())
	case description.Format == "aac":
		passages, err = joined.FindADTSPassages(reader)
	case description.Format == media.FormatFLV:
		passages, err = joined.FindFLVPassages(reader, p.needsAllPackets())
	case description.Format == media.FormatMPEGTS:
		var survey *mpeg.Survey
		if p.facts != nil {
			survey = p.facts.Survey
		}
		passages, programs, err = mpeg.FindPassages(content, description, survey)
	}
	return passages, programs, reader.IgnoreDamage(err)
}

// joinPassages probes each passage of a joined source as a file, and describes the title by all of them.
func (p *titleProbe) joinPassages(ctx context.Context) error {
	passages, programs, err := p.findPassages(ctx)
	if passages == nil && programs != nil {
		p.data.Program = &programs[0]
	}
	if passages == nil || err != nil {
		return err
	} else if count := len(slices.Concat(passages...)); count > maxPassageRangeCount {
		return problem.Errorf(problem.UnsupportedMedia, "the timestamps or the streams of the source restart so often "+
			"that it has %d pieces, expected at most %d: remux it", count, maxPassageRangeCount)
	}
	if err := p.finishPass(); err != nil {
		return err
	}
	probes, errs := make([]*passageProbe, len(passages)), make([]error, len(passages))
	var group errgroup.Group
	group.SetLimit(passageConcurrency)
	for index, ranges := range passages {
		group.Go(func() error {
			probes[index], errs[index] = p.probePassage(ctx, ranges)
			if errs[index] == nil && programs != nil {
				probes[index].data.Program = &programs[index]
			}
			return nil
		})
	}
	_ = group.Wait() // errs holds the results.
	p.data = reader.TitleData{Format: reader.TitleDataFormat}
	p.adoptOverwritten(probes)
	var warnings []string
	for index, probed := range probes {
		if err := errs[index]; problem.GetCode(err) == problem.UnsupportedMedia {
			warnings = append(warnings,
				fmt.Sprintf("part %d of the %d joined recordings is not played: %.300v", index+1, len(probes), err))
			continue
		} else if err != nil {
			return err
		}
		if err := p.completeLastGOP(ctx, probed, probes[index+1:]); err != nil {
			return err
		}
		p.addPassage(probed)
		warnings = append(warnings, probed.data.Description.Warnings...)
	}
	if p.data.Passages == nil {
		return errs[0]
	}
	p.data.Description = describePassages(p.data.Passages)
	p.data.IsComplete = p.readsEveryPacket || p.isSmall()
	p.data.Description.Warnings = slices.Compact(warnings)
	return nil
}

// passageProbe is the probe of one passage.
type passageProbe struct {
	*titleProbe
	// audioRanges is passage.AudioRanges.
	ranges, audioRanges container.Passage
	// audioLead is passage.AudioLead.
	duration, audioLead time.Duration
}

func (p *titleProbe) probePassage(ctx context.Context, ranges container.Passage) (*passageProbe, error) {
	file := &reader.PassageFile{File: p.file, Ranges: ranges}
	probed := &titleProbe{
		runner: p.runner, logger: p.logger, source: source.NewReader(ctx, file), file: file,
		data: reader.TitleData{Format: reader.TitleDataFormat}, readsEveryPacket: p.readsEveryPacket, isPartial: true,
	}
	if err := classifyDescriptionError(probed.describeSource(ctx)); err != nil {
		return nil, err
	}
	manifest, err := probed.buildManifest(ctx, file)
	if err != nil {
		return nil, err
	} else if description := probed.data.Description; description.Video == nil {
		// The manifest has rounded the duration to AAC frames, which would be audible between two links of an album.
		if exact := description.Audio[0].End - description.Origin; (exact - manifest.Duration).Abs() < maxDurationChange {
			return &passageProbe{titleProbe: probed, ranges: ranges, duration: exact}, nil
		}
	}
	return &passageProbe{titleProbe: probed, ranges: ranges, duration: manifest.Duration}, nil
}

// addPassage lets a passage follow the others.
func (p *titleProbe) addPassage(probed *passageProbe) {
	added := reader.Passage{
		Ranges: probed.ranges, AudioRanges: probed.audioRanges, AudioLead: probed.audioLead,
		FirstPage: p.pages.AddPages(probed.pages...), Data: probed.data,
	}
	if count := len(p.data.Passages); count > 0 {
		added.Start = p.data.Passages[count-1].End
	}
	description := added.Data.Description
	start, end := description.Origin-probed.audioLead, description.Origin+probed.duration
	for _, audio := range description.Audio {
		audio.Start, audio.End, audio.IsCut = max(audio.Start, start), min(audio.End, end), true
	}
	added.End, description.Origin = added.Start+probed.duration, description.Origin-added.Start
	p.data.Passages = append(p.data.Passages, added)
}

// describePassages returns the tracks and the end of a joined title: the largest picture, the highest frame
// rate, which it gives to the video of each passage, and the audio and subtitles of the passage that has most.
func describePassages(passages []reader.Passage) *media.Description {
	first := passages[0].Data.Description
	title := &media.Description{Format: first.Format, Start: first.Start, Origin: first.Origin}
	var videos []*media.Video
	for _, current := range passages {
		description := current.Data.Description
		if description.Video != nil {
			videos = append(videos, description.Video)
		}
		if len(description.ListAudioTracks()) > len(title.ListAudioTracks()) {
			title.Audio = nil
			for _, audio := range description.Audio {
				title.Audio = append(title.Audio, new(*audio))
			}
		}
		if len(description.Subtitles) > len(title.Subtitles) {
			title.Subtitles = description.Subtitles
		}
	}
	if videos != nil {
		fitCommonFrameGrid(passages, videos)
		compareAreas := func(a, b *media.Video) int { return cmp.Compare(a.Width*a.Height, b.Width*b.Height) }
		title.Video = new(*slices.MaxFunc(videos, compareAreas))
	}
	for _, stream := range title.ListMediaStreams() {
		stream.Start, stream.End, stream.IsCut = title.Origin, title.Origin+passages[len(passages)-1].End, false
	}
	return title
}
