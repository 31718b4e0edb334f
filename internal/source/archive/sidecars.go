package archive

import (
	"context"
	"errors"
	"io/fs"
	"path"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
)

const (
	maxSidecarCount = 64
	// maxSidecarBytes bounds the sidecars of one title together.
	maxSidecarBytes = 32 << 20
)

var errUnsupportedSidecar = problem.Errorf(problem.UnsupportedMedia,
	"only .srt, .vtt, .ass and .ssa files are read: convert it to one")

// ReadSidecars sets Sidecar.Err for a file that is damaged, forbidden or over the limits,
// so that it does not stop the title from playing.
func (f *file) ReadSidecars(ctx context.Context) ([]source.Sidecar, error) {
	sidecars, err := f.catalog.findSidecars(ctx, f.name)
	if err != nil {
		return nil, err
	}
	remainingBytes := int64(maxSidecarBytes)
	for index := range sidecars {
		sidecar := &sidecars[index]
		if index == maxSidecarCount {
			sidecar.Err = problem.Errorf(problem.UnsupportedMedia,
				"the title has %d subtitle files, and only the first %d are read", len(sidecars), maxSidecarCount)
			return sidecars[:index+1], nil
		} else if sidecar.Err != nil {
			continue
		}
		sidecar.Data, sidecar.Err = f.readSidecar(ctx, path.Join(path.Dir(f.name), sidecar.Name), remainingBytes)
		if sidecar.Err != nil && !isFaultOfSidecar(sidecar.Err) {
			return nil, sidecar.Err
		}
		remainingBytes -= int64(len(sidecar.Data))
	}
	return sidecars, nil
}

// isFaultOfSidecar reports whether err lasts until somebody repairs the file. Any other error says nothing about it.
func isFaultOfSidecar(err error) bool {
	return problem.GetCode(err).IsPermanent() || errors.Is(err, fs.ErrPermission)
}

func (f *file) readSidecar(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	sidecar, err := f.catalog.OpenObject(ctx, name)
	switch {
	case err != nil:
		return nil, err
	case sidecar.Size() > maxBytes:
		return nil, problem.Errorf(problem.UnsupportedMedia, "the subtitle files of the title exceed %d bytes", maxSidecarBytes)
	case sidecar.IsEncrypted() && !f.IsEncrypted():
		return nil, problem.Errorf(problem.UnsupportedMedia, "it is encrypted, but the title and its segments are not")
	case sidecar.Size() == 0:
		return nil, nil
	}
	data := make([]byte, sidecar.Size())
	if _, err := sidecar.ReadAt(ctx, data, 0); err != nil {
		return nil, err
	}
	return data, nil
}
