// Package backup copies a running store to a directory or a bucket, and restores running nodes from that copy.
//
// A backup is the index of one instant, and the bytes of each object that then had shards. It refers to the packs of the
// cold tier, and does not copy them. Its parts hold the records, and its manifest holds their SHA-256 digests.
package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/store/cold"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	// The object manifestName is formatLine alone until the backup is complete. Then a line with a digest follows, and its JSON.
	manifestName       = "playhead-backup.manifest"
	formatLine         = "playhead-backup-1\n"
	maxManifestBytes   = 1 << 30
	partNameFormat     = "part-%06d"
	partBytes          = 32 << 20
	maxConcurrentParts = 4
)

// Manifest describes a complete backup.
type Manifest struct {
	// Time precedes every commit that the backup lacks.
	Time         time.Time     `json:"time"`
	ClusterID    uint64        `json:"cluster_id"`
	AppliedIndex uint64        `json:"applied_index"`
	Members      model.NodeSet `json:"members"`
	LostNodes    model.NodeSet `json:"lost_nodes"`
	// EntryCount includes the PackedCount objects of the cold tier.
	EntryCount  uint64 `json:"entry_count"`
	PackedCount uint64 `json:"packed_count"`
	// IndexBytes and ShardBytes, which is indexed by ID, sum to the size of a restored node.
	IndexBytes int64                         `json:"index_bytes"`
	ShardBytes [model.MaxNodeCount + 1]int64 `json:"shard_bytes"`
	Parts      []Part                        `json:"parts"`
}

// Part describes one encoded storepb.BackupPart.
type Part struct {
	Size   int64  `json:"size"`
	Digest string `json:"sha256"`
}

// SumBytes returns the size of the parts.
func (m *Manifest) SumBytes() (byteCount int64) {
	for _, part := range m.Parts {
		byteCount += part.Size
	}
	return byteCount
}

func formatDigest(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// partWriter is safe for concurrent use, until finishBackup.
type partWriter struct {
	objects objectstore.Store
	uploads *errgroup.Group

	mutex        sync.Mutex
	manifest     Manifest
	pending      storepb.BackupPart
	pendingBytes int
}

// claimLocation creates the manifest of an incomplete backup, so that two backups never share location.
func claimLocation(ctx context.Context, location string) (objectstore.Store, error) {
	if err := cold.CheckLocation(location); err != nil {
		return nil, err
	} else if !strings.HasPrefix(location, "s3://") {
		if err := cmp.Or(os.MkdirAll(location, 0o700), database.SyncAncestors(location)); err != nil {
			return nil, err
		}
	}
	objects, err := objectstore.OpenStrict(location)
	if err == nil {
		err = objects.Replace(ctx, objectstore.Object{Name: manifestName}, strings.NewReader(formatLine))
	}
	if errors.Is(err, objectstore.ErrChanged) {
		return nil, errors.New("it holds a complete or interrupted backup; choose a new location, or delete that one")
	}
	return objects, err
}

func (w *partWriter) addRecord(ctx context.Context, record *storepb.BackupRecord) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pending.Records, w.pendingBytes = append(w.pending.Records, record), w.pendingBytes+proto.Size(record)
	if w.pendingBytes < partBytes {
		return nil
	}
	return w.startUploadLocked(ctx)
}

func (w *partWriter) startUploadLocked(ctx context.Context) error {
	encoded, err := proto.Marshal(&w.pending)
	name := fmt.Sprintf(partNameFormat, len(w.manifest.Parts))
	w.manifest.Parts = append(w.manifest.Parts, Part{Size: int64(len(encoded)), Digest: formatDigest(encoded)})
	w.pending.Records, w.pendingBytes = nil, 0
	w.uploads.Go(func() error { return w.putObject(ctx, name, encoded) })
	return err
}

func (w *partWriter) putObject(ctx context.Context, name string, content []byte) error {
	return cold.PutVerifiedObject(ctx, w.objects, name, bytes.NewReader(content), int64(len(content)))
}

// finishBackup completes the manifest once every part has been read back.
func (w *partWriter) finishBackup(ctx context.Context) error {
	if err := cmp.Or(w.startUploadLocked(ctx), w.uploads.Wait()); err != nil {
		return err
	}
	encoded, err := json.Marshal(w.manifest)
	if err != nil {
		return err
	}
	return w.putObject(ctx, manifestName, fmt.Appendf(nil, "%s%s\n%s", formatLine, formatDigest(encoded), encoded))
}

// Backup is a complete backup whose manifest has been verified.
type Backup struct {
	Manifest
	objects objectstore.Store
}

// Open reads the manifest at location, which is a directory or s3://BUCKET[/PREFIX].
func Open(ctx context.Context, location string) (*Backup, error) {
	objects, err := objectstore.OpenStrict(location)
	if err != nil {
		return nil, err
	}
	object, err := objects.Stat(ctx, manifestName)
	if problem.GetCode(err) == problem.TitleNotFound {
		return nil, fmt.Errorf("it is no backup: %s is missing", manifestName)
	} else if err != nil {
		return nil, err
	}
	content, err := objectstore.ReadBytes(ctx, objects, object, 0, min(object.Size, maxManifestBytes))
	if err != nil {
		return nil, err
	}
	rest, hasFormat := bytes.CutPrefix(content, []byte(formatLine))
	digest, encoded, _ := bytes.Cut(rest, []byte("\n"))
	switch {
	case !hasFormat:
		return nil, fmt.Errorf("%s starts with %.18q, expected %q: it is damaged, or of a later release",
			manifestName, content, formatLine)
	case len(rest) == 0:
		return nil, errors.New("the backup is incomplete: it was interrupted, has failed, or is still running")
	case string(digest) != formatDigest(encoded):
		return nil, fmt.Errorf("the backup is damaged: %s does not match its SHA-256", manifestName)
	}
	backup := &Backup{objects: objects}
	return backup, json.Unmarshal(encoded, &backup.Manifest)
}

// VisitRecords passes the records to visit in their order, each once its part is verified.
func (b *Backup) VisitRecords(ctx context.Context, onProgress func(string), visit func(*storepb.BackupRecord) error) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentParts)
	previous := make(chan struct{})
	close(previous)
	for number := 0; number < len(b.Parts) && ctx.Err() == nil; number++ {
		mayVisit, isVisited := previous, make(chan struct{})
		previous = isVisited
		reads.Go(func() error {
			part, err := b.readPart(ctx, number)
			if err != nil {
				return err
			}
			select {
			case <-mayVisit:
			case <-ctx.Done():
				return ctx.Err()
			}
			onProgress(fmt.Sprintf("reading part %d of %d", number+1, len(b.Parts)))
			for _, record := range part.Records {
				if err := visit(record); err != nil {
					return err
				}
			}
			close(isVisited)
			return nil
		})
	}
	interruption := ctx.Err()
	return cmp.Or(reads.Wait(), interruption)
}

func (b *Backup) readPart(ctx context.Context, number int) (*storepb.BackupPart, error) {
	name, expected := fmt.Sprintf(partNameFormat, number), b.Parts[number]
	object, err := b.objects.Stat(ctx, name)
	switch {
	case problem.GetCode(err) == problem.TitleNotFound:
		return nil, fmt.Errorf("the backup is damaged: %s is missing", name)
	case err != nil:
		return nil, err
	case object.Size != expected.Size:
		return nil, fmt.Errorf("the backup is damaged: %s has %d bytes, expected %d", name, object.Size, expected.Size)
	}
	encoded, err := objectstore.ReadBytes(ctx, b.objects, object, 0, object.Size)
	if err != nil {
		return nil, err
	} else if formatDigest(encoded) != expected.Digest {
		return nil, fmt.Errorf("the backup is damaged: %s does not match its SHA-256", name)
	}
	part := &storepb.BackupPart{}
	return part, proto.Unmarshal(encoded, part)
}
