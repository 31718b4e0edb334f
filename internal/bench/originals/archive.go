package originals

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/bench/calibration"
	"github.com/dimora/playhead/internal/bench/objectserver"
	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// Every title of archiveDirectory, or of the object server, is NUMBER/ and a name in contentDirectory.
	archiveDirectory, contentDirectory = "archive", "content"
	certificateDirectory               = "tls/node"
	plainName                          = "title.mp4"
	titleCount                         = 100_000
	// clipOptions generate 24 s of 3 Mbit/s with the audio, in GOPs of 4 s.
	clipOptions = "-f lavfi -i testsrc2=s=1280x720:r=25:d=24,noise=alls=12:allf=t -f lavfi -i anoisesrc=d=24:r=48000:seed=1 " +
		"-c:v libx264 -preset superfast -b:v 2870k -maxrate 2870k -bufsize 2870k -g 100 -sc_threshold 0 -ac 2 -c:a aac -b:a 128k"
)

// Formats maps the values of Config.Format to the extension that they add to a title's name.
var Formats = map[string]string{"chunks": ".playhead", "age": ".age", "plain": ""}

// createArchive writes the keys and the content, and generates the trace.
func (b *benchmark) createArchive(ctx context.Context) error {
	size, err := b.writePlainTitle(ctx)
	if err != nil {
		return err
	} else if err := b.writeContent(ctx); err != nil {
		return err
	}
	// Originals need no encode, so the video has no encode costs.
	video := calibration.Video{
		DurationSeconds: b.TitleDuration.Seconds(), SizeBytes: uint64(size), EncodeCPUSeconds: []float64{0, 0, 0},
	}
	for number := range titleCount {
		video.Names = append(video.Names, fmt.Sprint(number+1, "/", plainName, Formats[b.Format]))
	}
	if b.Workload.Titles, err = calibration.NewCatalog([]*calibration.File{{Videos: []calibration.Video{video}}}); err != nil {
		return err
	} else if b.trace, err = workload.BuildTrace(b.Workload); err != nil {
		return err
	}
	for index := 0; b.IsLocal && index < len(b.trace.Titles) && err == nil; index++ {
		name, _ := segment.DecodeTitleID(b.trace.Titles[index].ID)
		err = linkTree(b.getPath(contentDirectory), filepath.Join(b.getPath(archiveDirectory), filepath.Dir(name)))
	}
	unix.Sync() // The store's syncs would otherwise wait for the content.
	return err
}

func (b *benchmark) writePlainTitle(ctx context.Context) (size int64, err error) {
	clipPath := b.ClipPath
	if clipPath == "" {
		clipPath = "clip.mp4"
		if _, err := b.runProgram(ctx, "ffmpeg", append(strings.Fields("-v error "+clipOptions), clipPath)...); err != nil {
			return 0, err
		}
	}
	// With one input, each loop would last as long as the longer stream, and leave a gap in the other.
	if _, err := b.runProgram(ctx, "ffmpeg", "-v", "error",
		"-stream_loop", "-1", "-i", clipPath, "-stream_loop", "-1", "-i", clipPath,
		"-map", "0:V:0", "-map", "1:a:0?", "-t", fmt.Sprint(b.TitleDuration.Seconds()), "-c", "copy", plainName); err != nil {
		return 0, err
	}
	info, err := os.Stat(b.getPath(plainName))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// writeContent moves the plain title to contentDirectory, in Config.Format.
func (b *benchmark) writeContent(ctx context.Context) error {
	plainPath, contentPath := b.getPath(plainName), filepath.Join(b.getPath(contentDirectory), plainName)
	defer os.Remove(plainPath)
	_, err := b.runCommands(ctx, "keygen source.key", "keygen --kind segment segment.keys")
	if err := cmp.Or(err, os.Mkdir(filepath.Dir(contentPath), 0o700)); err != nil {
		return err
	}
	switch b.Format {
	case "plain":
		return os.Rename(plainPath, contentPath)
	case "age":
		_, err = b.runProgram(ctx, b.Program, "seal", "--identity", "source.key", plainPath, contentPath+Formats[b.Format])
		return err
	}
	plain, err := os.Open(plainPath)
	if err != nil {
		return err
	}
	defer plain.Close()
	if err := cmp.Or(objectserver.WriteChunks(plain, contentPath, b.ChunkBytes),
		os.WriteFile(b.getPath("zero.key"), fmt.Appendf(nil, "%064d\n", 0), 0o600)); err != nil {
		return err
	}
	_, err = b.runCommands(ctx,
		"onboard "+contentDirectory+" --chunks part-* --aes-keys zero.key --identity source.key --assume-complete")
	return err
}

// linkTree gives each file below sourceDirectory a hard link below targetDirectory.
func linkTree(sourceDirectory, targetDirectory string) error {
	return fs.WalkDir(os.DirFS(sourceDirectory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.IsDir() {
			return os.MkdirAll(filepath.Join(targetDirectory, name), 0o700)
		}
		return os.Link(filepath.Join(sourceDirectory, name), filepath.Join(targetDirectory, name))
	})
}
