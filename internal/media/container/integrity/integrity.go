// Package integrity finds the bytes that a source lacks, or that belong to none of its packets. It decodes nothing.
package integrity

import (
	"slices"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/source"
)

// Values of Damage.Cause.
const (
	CauseTruncated = "the source is truncated"
	CauseMalformed = "the container is malformed"
	CauseZeros     = "a range is zero-filled"
)

const (
	// maxSizeError allows for a muxer that counts its header twice, or omits it.
	maxSizeError = 256
	// A recorder fills the last block of a file. That padding is at most a 20th of it, within these bounds.
	minPaddingLimit, maxPaddingLimit = 4 << 10, 256 << 10
)

// Damage is a range without valid packets. It lies beyond the end of a truncated source.
type Damage struct {
	source.Range
	Cause string
}

// IsEndDamaged reports whether a source of size bytes has lost packets, if its valid structure ends at validEnd.
// declaredSize is the size that its header states, or 0.
func IsEndDamaged(validEnd, size, declaredSize int64) bool {
	if declaredSize > 0 && validEnd <= declaredSize+maxSizeError {
		return validEnd < min(declaredSize, size)-maxSizeError
	}
	return size-validEnd > min(max(size/20, minPaddingLimit), maxPaddingLimit)
}

// checker collects the damage of one source.
type checker struct {
	reader *container.Reader
	// declaredSize is the result of FindDeclaredSize.
	declaredSize int64
	damage       []Damage
}

// FindDamage compares the size of a source with its header. description is nil if the source has none. Otherwise
// it also reads content in order, if package scan has no parser for its container. headers reads the same bytes out of order.
func FindDamage(headers, content *container.Reader, description *media.Description) (_ []Damage, err error) {
	c := &checker{reader: headers}
	switch {
	case description == nil:
		err = c.checkMovie()
	case description.Format == "mp3":
		c.declaredSize, err = findMP3Size(headers, description.Audio[0].FirstPacketOffset)
	}
	if err == nil && c.declaredSize == 0 {
		c.declaredSize, err = FindDeclaredSize(headers)
	}
	if c.reader = content; err == nil && description != nil {
		err = c.checkPackets(description)
	}
	if c.declaredSize > content.Size()+maxSizeError {
		c.markTruncated(c.declaredSize)
	}
	return c.damage, err
}

func (c *checker) checkPackets(description *media.Description) error {
	switch description.Format {
	case media.FormatFLV, "live_flv":
		return c.checkFLV()
	case "ogg":
		return c.checkUnits(0, c.reader.Size(), c.parseOggPage)
	case "asf":
		return c.checkASF()
	case "rm":
		return c.checkUnits(0, c.reader.Size(), c.parseRealMediaUnit)
	case "nut", "ivf", "mp3", "aac", "ac3", "eac3", "dts", "flac":
		return c.findZeroRuns(description)
	default:
		return nil
	}
}

// markTruncated records that the source should reach at least the offset end.
func (c *checker) markTruncated(end int64) {
	if !slices.ContainsFunc(c.damage, func(known Damage) bool { return known.Cause == CauseTruncated }) {
		c.damage = append(c.damage, Damage{source.Range{Start: c.reader.Size(), End: max(end, c.reader.Size()+1)}, CauseTruncated})
	}
}

// markGap records bytes between two packets, or after the last unless they are padding.
func (c *checker) markGap(gap source.Range, cause string) {
	if gap.End < c.reader.Size() || IsEndDamaged(gap.Start, gap.End, c.declaredSize) {
		c.damage = append(c.damage, Damage{gap, cause})
	}
}
