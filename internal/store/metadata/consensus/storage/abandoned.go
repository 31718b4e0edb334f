package storage

import (
	"errors"
	"fmt"
	"io/fs"
)

// ErrAbandoned means that a backup of former members and the store that removed them have both run, and this node has lost.
var ErrAbandoned = errors.New("former members were restored from a backup, and another history runs the store without this node")

const abandonedMarkerName = "abandoned"

// MarkAbandoned makes every later Open fail, also while the other nodes are unreachable. It returns that error.
func (s *Storage) MarkAbandoned() error {
	if err := s.createMarker(abandonedMarkerName); err != nil {
		return errors.Join(ErrAbandoned, err)
	}
	return s.checkAbandoned()
}

func (s *Storage) checkAbandoned() error {
	switch _, err := s.config.FS.Stat(s.getPath(abandonedMarkerName)); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	default:
		return fmt.Errorf("%w; to keep this node's data, stop and erase the nodes of the other history and delete %s; "+
			"to keep the other history, leave this node stopped or start it with an empty directory",
			ErrAbandoned, s.getPath(abandonedMarkerName))
	}
}
