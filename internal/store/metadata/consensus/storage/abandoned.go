package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dimora/playhead/internal/store/metadata/database"
)

// ErrAbandoned means that the directory has missed a restore, after which other nodes have continued as the store.
var ErrAbandoned = errors.New("former members were restored from a backup, and run the store without this node")

func (s *Storage) getAbandonedMarkerPath() string {
	return s.config.FS.PathJoin(s.config.Directory, "abandoned")
}

// MarkAbandoned makes every later Open fail, also while the restored nodes are unreachable. It returns that error.
func (s *Storage) MarkAbandoned() error {
	file, err := s.config.FS.Create(s.getAbandonedMarkerPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return errors.Join(ErrAbandoned, err)
	}
	return errors.Join(s.checkAbandoned(), file.Sync(), file.Close(), database.SyncParent(s.config.FS, s.getAbandonedMarkerPath()))
}

func (s *Storage) checkAbandoned() error {
	switch _, err := s.config.FS.Stat(s.getAbandonedMarkerPath()); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	default:
		return fmt.Errorf("%w; to keep this node's newer data, stop and erase the restored nodes and delete %s; "+
			"to keep the restore, start this node with an empty directory",
			ErrAbandoned, s.getAbandonedMarkerPath())
	}
}
