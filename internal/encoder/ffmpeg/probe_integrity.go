package ffmpeg

import (
	"cmp"
	"context"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/scan"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/integrity"
	"github.com/dimora/playhead/internal/media/container/matroska"
	"github.com/dimora/playhead/internal/source"
)

// These checks decide only the verdict of an index pass. They change no description, because that would end the version.

// openHeaders returns a reader for a few small ranges anywhere in file.
func openHeaders(ctx context.Context, file source.File) *container.Reader {
	return container.NewHeaderReader(source.NewReader(source.LimitReadAhead(ctx, 0), file))
}

// findContainerDamage is integrity.FindDamage for the source of pass. It finds nothing if that is nil.
func findContainerDamage(
	ctx context.Context, file source.File, pass *scan.Content, description *media.Description,
) ([]integrity.Damage, error) {
	if pass == nil {
		return nil, nil
	}
	damage, err := integrity.FindDamage(openHeaders(ctx, file), container.NewReader(pass.OpenView()), description)
	return damage, reader.IgnoreDamage(err) // The pass reports each unreadable chunk.
}

// markContainerDamage gives the pass the result of findContainerDamage, after the probe has measured the ends of the streams.
func (p *titleProbe) markContainerDamage(ctx context.Context, damage []integrity.Damage) error {
	if p.pass == nil {
		return nil
	}
	for _, current := range damage {
		p.pass.MarkOverwritten(current.Range, current.Cause)
	}
	isTruncated, err := integrity.IsFLACTruncated(openHeaders(ctx, p.file), p.data.Description)
	if size := p.file.Size(); isTruncated {
		p.pass.MarkOverwritten(source.Range{Start: size, End: size + 1}, integrity.CauseTruncated)
	}
	return reader.IgnoreDamage(err)
}

// checkTrailingGap marks the bytes of content after the last packet of p.facts, unless they are padding.
func (p *titleProbe) checkTrailingGap(ctx context.Context, content *scan.Content) error {
	gap, headers := p.facts.TrailingGap, openHeaders(ctx, p.file)
	if gap.Length() == 0 || !p.readsEveryPacket {
		return nil
	}
	declaredSize, err := integrity.FindDeclaredSize(headers)
	if head, headErr := matroska.ReadHead(headers); headErr == nil {
		declaredSize = head.GetDeclaredSize()
	} else {
		err = cmp.Or(err, reader.IgnoreUnsupported(headErr))
	}
	if err == nil && integrity.IsEndDamaged(gap.Start, gap.End, declaredSize) {
		content.MarkOverwritten(gap, integrity.CauseMalformed)
	}
	return reader.IgnoreDamage(err)
}
