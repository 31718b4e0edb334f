package storage

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dimora/playhead/internal/store/metadata/database"
)

// Origin states whether a directory is the one that its node last wrote.
type Origin uint32

// The values are those of consensuspb.PollReply.origin.
const (
	// Original includes a rollback of the whole file system, which leaves no trace.
	Original Origin = iota
	// Copied means that the files were moved or restored.
	Copied
	// Restored means that an operator has declared a restore.
	Restored
)

// The origin marker is an empty file whose name holds its own file ID, which no copy preserves.
const (
	originPrefix        = "origin-"
	restoredMarkerName  = originPrefix + "restored"
	temporaryMarkerName = "origin.tmp"
)

// GetOrigin is safe for concurrent use. The result changes only with MarkOriginal.
func (s *Storage) GetOrigin() Origin { return Origin(s.origin.Load()) }

func (s *Storage) getPath(name string) string { return s.config.FS.PathJoin(s.config.Directory, name) }

func (s *Storage) createMarker(name string) error {
	file, err := s.config.FS.Create(s.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), database.SyncParent(s.config.FS, s.getPath(name)))
}

func (s *Storage) listOriginMarkers() ([]string, error) {
	names, err := s.config.FS.List(s.config.Directory)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, originPrefix) }), err
}

func (s *Storage) deriveMarkerName(currentName string) (string, error) {
	id, err := s.config.GetFileID(s.getPath(currentName))
	return fmt.Sprintf("%s%016x", originPrefix, id), err
}

// loadOrigin takes a directory without a marker, which is new or of an earlier format, for an original.
func (s *Storage) loadOrigin() error {
	if s.config.IsRestored {
		if err := s.createMarker(restoredMarkerName); err != nil {
			return err
		}
	}
	names, err := s.listOriginMarkers()
	if err != nil {
		return err
	}
	for _, name := range names {
		if expected, err := s.deriveMarkerName(name); err != nil {
			return err
		} else if name != expected {
			s.origin.Store(uint32(Copied))
		}
	}
	if slices.Contains(names, restoredMarkerName) {
		s.origin.Store(uint32(Restored))
	}
	return s.RenewOriginMarker()
}

// RenewOriginMarker makes the marker of an original differ from that of every
// earlier backup, so that a restore which skips unchanged files is a copy too.
func (s *Storage) RenewOriginMarker() error {
	if s.GetOrigin() != Original {
		return nil
	}
	return s.MarkOriginal()
}

// MarkOriginal replaces the origin markers. It may run concurrently with all methods but RenewOriginMarker.
func (s *Storage) MarkOriginal() error {
	if err := s.createMarker(temporaryMarkerName); err != nil {
		return err
	}
	current, err := s.deriveMarkerName(temporaryMarkerName)
	if err != nil {
		return err
	} else if err := s.config.FS.Rename(s.getPath(temporaryMarkerName), s.getPath(current)); err != nil {
		return err
	}
	names, err := s.listOriginMarkers()
	for _, name := range names {
		if name != current {
			err = errors.Join(err, s.config.FS.Remove(s.getPath(name)))
		}
	}
	s.origin.Store(uint32(Original))
	return errors.Join(err, database.SyncParent(s.config.FS, s.getPath(current)))
}
