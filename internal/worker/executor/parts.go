package executor

import (
	"bytes"
	"context"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/provenance"
	"github.com/dimora/playhead/internal/segment"
)

// partTrackFlag keeps a sealed part from opening as a stored segment.
const partTrackFlag segment.Track = 0x8000

// buildPartHeader returns the prefix that ties the encoder's output to one segment, and the key that seals it.
func buildPartHeader(job encoder.Job) ([]byte, segment.Key) {
	key := job.Title.Key(job.Track|partTrackFlag, job.Segments.Start)
	return key.AppendTo(nil), key
}

// packPart returns the form in which the job's part travels to the joining worker.
func (e *Executor) packPart(ctx context.Context, job encoder.Job, file *provenance.File, data []byte) ([]byte, error) {
	header, key := buildPartHeader(job)
	failpoint.PauseIfArmed(failpoint.PartHook)
	reads, err := file.GetPartProvenance(ctx)
	header = protowire.AppendBytes(header, reads)
	switch {
	case err != nil:
		return nil, err
	case !job.File.IsEncrypted():
		return append(header, data...), nil
	case e.config.Sealer == nil:
		return nil, fmt.Errorf("no segment key is configured to seal a part of title %s", job.Title.ID)
	default:
		return e.config.Sealer.Seal(key, append(header, data...))
	}
}

// joinParts returns the job's segment from the results of packPart, unless they were made from other content than file has.
func (e *Executor) joinParts(
	ctx context.Context, job encoder.Job, file *provenance.File, packedParts [][]byte,
) (_ []byte, err error) {
	parts := make([][]byte, len(packedParts))
	header, key := buildPartHeader(job)
	for index, packed := range packedParts {
		if job.File.IsEncrypted() && e.config.Sealer != nil {
			if packed, err = e.config.Sealer.Open(key, packed); err != nil {
				return nil, err
			}
		}
		body, hasHeader := bytes.CutPrefix(packed, header)
		reads, readsBytes := protowire.ConsumeBytes(body)
		if !hasHeader || readsBytes < 0 {
			return nil, fmt.Errorf("input %d of %d is not a part of segment %d of title %s", index, len(parts), key.Index, job.Title.ID)
		}
		if err := file.AdoptProvenance(ctx, reads); err != nil {
			return nil, err
		}
		parts[index] = body[readsBytes:]
	}
	defer failpoint.PauseIfArmed(failpoint.JoinHook)
	return e.config.Encoder.JoinParts(job, parts)
}
