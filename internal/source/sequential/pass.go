// Package sequential reads a whole source.File once, in order, without the caches that viewers' reads share.
package sequential

import (
	"context"
	"io"
	"iter"
	"sync"

	"github.com/dimora/playhead/internal/bufferpool"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
)

// journal/block-digests.md has the measurements behind these sizes.
const (
	// PieceBytes is the largest size of a Piece, and so of a request.
	PieceBytes = 4 << 20
	// readAheadBytes are loaded beyond the UnitBytes of the current piece.
	readAheadBytes = 4 * PieceBytes
	// urgentReadAheadBytes lets requests of 80 MB/s supply the bytes that one core can scan.
	urgentReadAheadBytes = 12 * PieceBytes
)

// Piece is a range of a file whose load has started.
type Piece struct {
	source.Range
	// UnitBytes is the length of the run of pieces that are authenticated together.
	UnitBytes int64
	// Wait returns when the piece is authenticated, or has failed. It is called once, after that of the previous piece.
	Wait func() error
	// Copy fills buffer from offset of the piece, after a successful Wait.
	Copy func(buffer []byte, offset int64)
	// Release frees the memory of the piece, after Wait.
	Release func()
}

// Content is a file that can be loaded in pieces.
type Content interface {
	Size() int64
	// LoadPieces yields consecutive pieces from offset 0 to the end.
	LoadPieces(ctx context.Context) iter.Seq[Piece]
}

// LoadRange yields the pieces of within, each of which loadBlocks authenticates by itself.
func LoadRange(
	ctx context.Context, within source.Range, loadBlocks func(context.Context, source.Range) ([]byte, error),
) iter.Seq[Piece] {
	return func(yield func(Piece) bool) {
		for offset := within.Start; offset < within.End; offset += PieceBytes {
			var data []byte
			blocks := within.LocatePiece(offset, PieceBytes)
			load := sync.OnceValue(func() (err error) {
				data, err = loadBlocks(ctx, blocks)
				return err
			})
			go func() { _ = load() }()
			if !yield(Piece{
				Range: blocks, UnitBytes: blocks.Length(), Wait: load,
				Copy: func(buffer []byte, offset int64) { copy(buffer, data[offset:]) }, Release: func() { bufferpool.Put(data) },
			}) {
				return
			}
		}
	}
}

// EndsPass reports whether the result of Piece.Wait is a failure other than damage.
func EndsPass(err error) bool { return err != nil && problem.GetCode(err) != problem.SourceDamaged }

// Damage is a range of a file that is missing or fails authentication.
type Damage struct {
	source.Range
	Err error
}

// Pass is one read of a whole file. It is safe for concurrent use.
type Pass struct {
	ctx    context.Context
	cancel context.CancelFunc

	mutex sync.Mutex
	// content, startNext and stop are set by the first read.
	content   Content
	startNext func() (Piece, bool)
	stop      func()
	// loaded holds the current piece and the one before it, and pending those that follow.
	loaded  []loadedPiece
	pending []Piece
	// aheadBytes is readAheadBytes, or urgentReadAheadBytes.
	aheadBytes int64
	// loadedEnd and startedEnd are the offsets at which loaded and pending end.
	loadedEnd, startedEnd int64
	damage                []Damage
	// err is the failure that has ended the pass.
	err error
}

type loadedPiece struct {
	Piece
	err error
}

type passKey struct{}

// Start returns a context whose reads of one file belong to a pass. A read loads and authenticates all bytes before it.
// One that lies over a piece behind the furthest is an ordinary read. The caller must Close the pass.
func Start(ctx context.Context) (context.Context, *Pass) {
	pass := &Pass{stop: func() {}, aheadBytes: readAheadBytes}
	pass.ctx, pass.cancel = context.WithCancel(source.MarkPipelined(ctx))
	return context.WithValue(pass.ctx, passKey{}, pass), pass
}

// MarkUrgent widens the read-ahead, for a pass that a viewer waits for. It must precede the first read.
func (p *Pass) MarkUrgent() { p.aheadBytes = urgentReadAheadBytes }

// FindPass returns the pass of ctx, or nil.
func FindPass(ctx context.Context) *Pass {
	pass, _ := ctx.Value(passKey{}).(*Pass)
	return pass
}

// ReadAt implements source.File.ReadAt for content. isHandled is false if the read needs the ordinary path.
func (p *Pass) ReadAt(content Content, buffer []byte, offset int64) (count int, isHandled bool, _ error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.err != nil {
		return 0, true, p.err
	} else if p.content == nil {
		p.content = content
		p.startNext, p.stop = iter.Pull(content.LoadPieces(p.ctx))
	}
	if content != p.content || offset < 0 || len(p.loaded) > 0 && offset < p.loaded[0].Start {
		return 0, false, nil
	}
	for ; count < len(buffer); offset = p.loadedEnd {
		if offset >= content.Size() {
			return count, true, io.EOF
		} else if err := p.advanceLocked(offset + 1); err != nil {
			return count, true, err
		}
		for _, piece := range p.loaded {
			if length := min(piece.End-offset, int64(len(buffer)-count)); length > 0 && piece.err != nil {
				return count, !source.IsBlockDamage(piece.err), piece.err
			} else if length > 0 {
				piece.Copy(buffer[count:][:length], offset-piece.Start)
				count, offset = count+int(length), offset+length
			}
		}
	}
	return count, true, nil
}

// advanceLocked loads the file up to end, which is at most its size.
func (p *Pass) advanceLocked(end int64) error {
	for p.loadedEnd < end && p.err == nil {
		if len(p.loaded) > 1 {
			p.loaded[0].Release()
			p.loaded = p.loaded[1:]
		}
		for len(p.pending) == 0 || p.startedEnd < p.loadedEnd+p.pending[0].UnitBytes+p.aheadBytes {
			piece, hasNext := p.startNext()
			if !hasNext {
				break
			}
			p.pending, p.startedEnd = append(p.pending, piece), piece.End
		}
		current := loadedPiece{p.pending[0], p.pending[0].Wait()}
		p.loaded, p.pending, p.loadedEnd = append(p.loaded, current), p.pending[1:], current.End
		p.recordResultLocked(current)
	}
	return p.err
}

func (p *Pass) recordResultLocked(piece loadedPiece) {
	switch last := len(p.damage) - 1; {
	case piece.err == nil || EndsPass(piece.err):
		p.err = piece.err
	case last >= 0 && p.damage[last].End == piece.Start:
		p.damage[last].End = piece.End
	default:
		p.damage = append(p.damage, Damage{piece.Range, piece.err})
	}
}

// Finish reads the rest of file, and returns its damaged ranges in order. Adjacent ones are merged, with the first error.
func (p *Pass) Finish(file source.File) ([]Damage, error) {
	if _, err := file.ReadAt(context.WithValue(p.ctx, passKey{}, p), nil, file.Size()); err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.content == nil {
		return nil, nil // The file has no stored form.
	}
	err := p.advanceLocked(p.content.Size())
	return p.damage, err
}

// Close cancels the loads in progress.
func (p *Pass) Close() {
	p.cancel()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stop()
	p.loaded, p.pending, p.err = nil, nil, context.Canceled
}
