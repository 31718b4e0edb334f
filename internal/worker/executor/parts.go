package executor

import (
	"bytes"
	"fmt"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/segment"
)

// partTrackFlag keeps a sealed part from opening as a stored segment.
const partTrackFlag segment.Track = 0x8000

// buildPartHeader returns the prefix that ties the encoder's output to one part of one segment, and the key that seals it.
func buildPartHeader(job encoder.Job, part segment.Part) ([]byte, segment.Key) {
	key := job.Title.Key(job.Track|partTrackFlag, job.Segments.Start)
	return append(key.AppendTo(nil), part.Index, part.Count), key
}

// packPart returns the form in which the job's part travels through the scheduler, which has no keys.
func (e *Executor) packPart(job encoder.Job, data []byte) ([]byte, error) {
	header, key := buildPartHeader(job, job.Part)
	switch {
	case !job.File.IsEncrypted():
		return append(header, data...), nil
	case e.config.Sealer == nil:
		return nil, fmt.Errorf("no segment key is configured to seal a part of title %s", job.Title.ID)
	default:
		return e.config.Sealer.Seal(key, append(header, data...))
	}
}

// joinParts returns the job's segment from the results of packPart.
func (e *Executor) joinParts(job encoder.Job, packedParts [][]byte) (_ []byte, err error) {
	parts := make([][]byte, len(packedParts))
	for index, packed := range packedParts {
		header, key := buildPartHeader(job, segment.Part{Index: uint8(index), Count: uint8(len(parts))})
		if job.File.IsEncrypted() && e.config.Sealer != nil {
			if packed, err = e.config.Sealer.Open(key, packed); err != nil {
				return nil, err
			}
		}
		var hasHeader bool
		if parts[index], hasHeader = bytes.CutPrefix(packed, header); !hasHeader {
			return nil, fmt.Errorf("input %d of %d is not that part of segment %d of title %s", index, len(parts), key.Index, job.Title.ID)
		}
	}
	return e.config.Encoder.JoinParts(job, parts)
}
