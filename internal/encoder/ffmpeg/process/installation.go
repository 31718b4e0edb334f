package process

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// Versions of libavformat, as Runner.GetVersion returns them.
const (
	libavformatOfFFmpeg51 = 59_027
	libavformatOfFFmpeg6  = 60_000
	libavformatOfFFmpeg7  = 61_000
	libavformatOfFFmpeg8  = 62_000
)

const requirement = "the ffmpeg encoder needs ffmpeg and ffprobe 5.1 or later, built with libx264, on PATH"

// installation describes the ffmpeg on PATH, which a package manager can replace at any time.
type installation struct {
	file      os.FileInfo
	version   int
	hasZscale bool
}

func statProgram(name string) (os.FileInfo, error) {
	path, err := exec.LookPath(name)
	if err != nil {
		return nil, err
	}
	return os.Stat(path)
}

// GetVersion returns 1000 times the major version of libavformat plus its minor version.
func (r *Runner) GetVersion() int { return r.installation.Load().version }

// IsFFmpeg6OrLater reports whether the installed version is at least 6.0.
func (r *Runner) IsFFmpeg6OrLater() bool { return r.GetVersion() >= libavformatOfFFmpeg6 }

// IsFFmpeg7OrLater reports whether the installed version is at least 7.0.
func (r *Runner) IsFFmpeg7OrLater() bool { return r.GetVersion() >= libavformatOfFFmpeg7 }

// IgnoresAspectChanges reports whether the filters never see a change of the pixel aspect ratio, as in ffmpeg 6 and 7.
func (r *Runner) IgnoresAspectChanges() bool {
	return r.IsFFmpeg6OrLater() && r.GetVersion() < libavformatOfFFmpeg8
}

// HasZscale reports whether ffmpeg is built with libzimg.
func (r *Runner) HasZscale() bool { return r.installation.Load().hasZscale }

// CheckInstallation calls ReloadInstallation if the file of ffmpeg has changed.
func (r *Runner) CheckInstallation() error {
	known := r.installation.Load().file
	if file, err := statProgram("ffmpeg"); err == nil && os.SameFile(file, known) && file.ModTime().Equal(known.ModTime()) {
		return nil
	}
	return r.ReloadInstallation()
}

// ReloadInstallation reads the version of ffmpeg, on which the arguments of later commands depend.
func (r *Runner) ReloadInstallation() error {
	_, probeErr := statProgram("ffprobe")
	file, err := statProgram("ffmpeg")
	if err := errors.Join(probeErr, err); err != nil {
		return fmt.Errorf("%s: %w", requirement, err)
	}
	output, err := exec.Command("ffmpeg", "-version").Output()
	if err != nil {
		return fmt.Errorf("%s: ffmpeg -version: %w", requirement, err)
	}
	var major, minor int
	_, versionText, _ := strings.Cut(string(output), "\nlibavformat ")
	_, _ = fmt.Sscanf(versionText, "%d.%d", &major, &minor) // An unknown version counts as 0.
	version := 1000*major + minor
	if version < libavformatOfFFmpeg51 || !strings.Contains(string(output), "--enable-libx264") {
		return fmt.Errorf("%s: found %.40q", requirement, output)
	}
	hasZscale := strings.Contains(string(output), "--enable-libzimg")
	r.installation.Store(&installation{file: file, version: version, hasZscale: hasZscale})
	return nil
}
