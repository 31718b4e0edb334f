package ffmpeg

import (
	"context"
	"io"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/scan"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/integrity"
	"github.com/dimora/playhead/internal/media/container/matroska"
	"github.com/dimora/playhead/internal/media/container/mxf"
	"github.com/dimora/playhead/internal/source"
)

func (p *titleProbe) newScanner() probe.Scanner {
	return probe.Scanner{Runner: p.runner, Source: p.source, Description: p.data.Description}
}

func (p *titleProbe) isSmall() bool { return p.file.Size() <= container.ReadBudgetBytes }

// needsAllPackets reports whether the probe must be complete.
func (p *titleProbe) needsAllPackets() bool {
	return p.readsEveryPacket || p.isSmall() || p.facts != nil
}

// scanAllPackets sets p.facts. If the source is Matroska, startSearch can return a search that the same read feeds.
func (p *titleProbe) scanAllPackets(
	ctx context.Context, data *reader.TitleData, pages container.Pages, startSearch func(*scan.Content) *matroska.PassageSearch,
) (err error) {
	content := p.pass
	if content == nil && !p.isPartial && !p.isSmall() {
		content = scan.StartPass(ctx, p.file, nil)
		defer content.Close()
		content.MarkUrgent()
	} else if content == nil {
		content = scan.OpenContent(ctx, p.file) // Jobs will need the bytes of a small source, and a pass starts at offset 0.
	}
	var search *matroska.PassageSearch
	if startSearch != nil {
		search = startSearch(content)
	}
	title := scan.Title{Data: data, LoadPage: pages.LoadPage, Runner: p.runner}
	if p.facts, err = title.ScanAll(ctx, content, search); err != nil {
		return err
	} else if err := p.checkTrailingGap(ctx, content); err != nil {
		return err
	}
	p.overwritten = content.ListOverwritten()
	return p.finishPass()
}

// finishPass authenticates the rest of the source in an index pass, after which a read of any range loads only that range.
func (p *titleProbe) finishPass() (err error) {
	if p.pass != nil {
		_, err = p.pass.Finish()
	}
	return err
}

// adoptOverwritten replaces the damage that an index pass has found with that of passages, because a join looks like damage.
func (p *titleProbe) adoptOverwritten(passages []*passageProbe) {
	if p.pass == nil {
		return
	}
	p.pass.ClearOverwritten()
	for _, passage := range passages {
		for index := 0; passage != nil && index < len(passage.overwritten); index++ {
			damage := passage.overwritten[index]
			start := passage.ranges.FindSourceOffset(damage.Start)
			p.pass.MarkOverwritten(source.Range{Start: start, End: start + damage.Length()}, damage.Cause)
		}
	}
}

// scanMXF precedes the description of MXF in an index pass, because ffprobe reads each partition of the file.
func (p *titleProbe) scanMXF(ctx context.Context) error {
	if p.pass == nil || p.isSmall() {
		return nil
	} else if start, err := container.NewHeaderReader(p.source).ReadRange(0, 4); err != nil || !mxf.HasSignature(start) {
		return err
	}
	head, err := probe.Describe(ctx, p.runner, io.NewSectionReader(p.source, 0, scan.HeadBytes))
	if err != nil {
		return p.finishPass() // The description of the whole source has the same error, unless the head is too short.
	}
	return p.scanAllPackets(ctx, &reader.TitleData{Description: head}, nil, nil)
}

// findMatroskaPassages reads the whole source if only that can show where recordings were joined.
func (p *titleProbe) findMatroskaPassages(ctx context.Context, content *container.Reader) ([]container.Passage, error) {
	// A missing chunk explains that a segment does not have its declared size.
	if mayHideJoin, err := p.metadata.MayHideJoin(content); err != nil {
		return nil, err
	} else if !mayHideJoin || p.isPartial && !p.metadata.IsLive() && !p.needsAllPackets() {
		return p.metadata.FindLaterFiles(content)
	}
	var pages container.Pages
	data := &reader.TitleData{Description: p.data.Description, Matroska: p.metadata.BuildScanIndex(p.data.Description, &pages)}
	err := p.scanAllPackets(ctx, data, pages, func(content *scan.Content) *matroska.PassageSearch {
		return p.metadata.NewPassageSearch(container.NewSparseReader(content.OpenView()))
	})
	if err != nil {
		return nil, err
	} else if size, count := p.file.Size(), p.metadata.CountMissingBytes(); p.pass != nil && p.facts.Passages == nil && count > 0 {
		p.pass.MarkOverwritten(source.Range{Start: size, End: size + count}, integrity.CauseTruncated)
	}
	return p.facts.Passages, nil
}

// inspectPackets follows indexSource. It adds the facts of all packets to a complete probe, and those of the start to another.
func (p *titleProbe) inspectPackets(ctx context.Context) error {
	title := scan.Title{Data: &p.data, LoadPage: p.pages.LoadPage, Runner: p.runner}
	if !p.needsAllPackets() {
		return title.InspectStart(ctx, p.file)
	} else if p.facts == nil {
		p.facts = p.fragments.GetFacts(&p.data)
	}
	if !p.facts.CoversVideo(p.data.Description.Video) {
		if err := p.scanAllPackets(ctx, &p.data, p.pages, nil); err != nil {
			return err
		}
	}
	p.data.IsComplete = p.readsEveryPacket || p.isSmall() // Live Matroska still plays past a missing chunk.
	if p.readsEveryPacket {
		p.facts.AddPacketIndex(&p.data, p.file.Size(), &p.pages)
	}
	return p.facts.Complete(ctx, title, p.source)
}
