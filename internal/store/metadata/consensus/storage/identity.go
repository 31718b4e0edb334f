package storage

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/dimora/playhead/internal/store/model"
)

// The identity is the name of an empty marker file, so it survives the loss of both databases.
const (
	identityMarker = "identity"
	identityFormat = "format-%d-node-%d-cluster-%016x"
	// formatVersion covers the log, its commands and the index.
	formatVersion = 9
	// Later formats only add to minFormatVersion, so an upgrade changes nothing but the marker.
	minFormatVersion = 2
)

// loadIdentity refuses a directory of another format or another node.
func (s *Storage) loadIdentity() error {
	identity, err := atomicfs.ReadMarker(s.config.FS, s.config.Directory, identityMarker)
	if err != nil {
		return err
	}
	if identity == "" {
		return s.saveIdentity(0)
	}
	var (
		version   int
		id        model.NodeID
		clusterID uint64
	)
	_, err = fmt.Sscanf(identity, identityFormat, &version, &id, &clusterID)
	if err != nil || version < minFormatVersion || version > formatVersion {
		return fmt.Errorf("%s has identity %q, but this program reads only formats %d to %d",
			s.config.Directory, identity, minFormatVersion, formatVersion)
	}
	if id != s.config.ID {
		return fmt.Errorf("%s belongs to store node %d, not to node %d", s.config.Directory, id, s.config.ID)
	}
	if version < formatVersion {
		return s.saveIdentity(clusterID)
	}
	s.clusterID.Store(clusterID)
	return nil
}

func (s *Storage) saveIdentity(clusterID uint64) error {
	marker, _, err := atomicfs.LocateMarker(s.config.FS, s.config.Directory, identityMarker)
	if err != nil {
		return err
	}
	s.clusterID.Store(clusterID)
	return errors.Join(marker.Move(fmt.Sprintf(identityFormat, formatVersion, s.config.ID, clusterID)), marker.Close())
}

// GetClusterID returns the cluster that the directory belongs to, or 0 if it is new.
func (s *Storage) GetClusterID() uint64 { return s.clusterID.Load() }

// RecordClusterID binds a new directory to the cluster ID in the index, once it has one.
func (s *Storage) RecordClusterID() error {
	if clusterID := s.Index.GetState().ClusterID; clusterID != 0 && s.GetClusterID() == 0 {
		return s.saveIdentity(clusterID)
	}
	return nil
}
