package matroska

import (
	"time"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

// Element IDs of RFC 9559.
const (
	idChapters           = 0x1043A770
	idEditionEntry       = 0x45B9
	idEditionFlagDefault = 0x45DB
	idChapterAtom        = 0xB6
	idChapterTimeStart   = 0x91
	idChapterFlagHidden  = 0x98
	idChapterFlagEnabled = 0x4598
	idChapterDisplay     = 0x80
	idChapterString      = 0x85
)

// ReadChapters returns the starts and names of the visible top-level chapters of the default edition.
func (m *Metadata) ReadChapters(reader *container.Reader) (chapters []segment.Chapter, _ error) {
	editions, err := m.readChapterElement(reader)
	edition := editions.findChild(idEditionEntry)
	for candidate := range editions.listChildren(idEditionEntry) {
		if candidate.getInteger(idEditionFlagDefault) > edition.getInteger(idEditionFlagDefault) {
			edition = candidate
		}
	}
	for atom := range edition.listChildren(idChapterAtom) {
		isEnabled := len(atom.findChild(idChapterFlagEnabled)) == 0 || atom.getInteger(idChapterFlagEnabled) != 0
		if isEnabled && atom.getInteger(idChapterFlagHidden) == 0 && len(chapters) < segment.MaxChapterCount {
			chapters = append(chapters, segment.Chapter{
				Start: time.Duration(atom.getInteger(idChapterTimeStart)),
				Name:  string(atom.findChild(idChapterDisplay).findChild(idChapterString)),
			})
		}
	}
	return chapters, err
}

// readChapterElement returns the Chapters element that the seek head lists or that precedes the clusters, or nil.
func (m *Metadata) readChapterElement(reader *container.Reader) (element, error) {
	offset, end := m.segmentOffset, m.firstCluster
	for seek := range m.elements[idSeekHead].listChildren(idSeek) {
		if seek.getInteger(idSeekID) == idChapters {
			offset = m.segmentOffset + seek.getInteger(idSeekPosition)
			end = min(offset+1, m.fileSize)
		}
	}
	for offset < end {
		next, err := readHeader(reader, offset)
		if err != nil {
			return nil, err
		} else if next.id == idChapters {
			return reader.ReadRange(next.offset, next.size)
		}
		offset = next.getEnd()
	}
	return nil, nil
}
