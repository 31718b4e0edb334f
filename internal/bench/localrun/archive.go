package localrun

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/bench/objectserver"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// Every title of archiveDirectory, or of the object server, is NUMBER/ and a name in contentDirectory.
	archiveDirectory, contentDirectory = "archive", "content"
	certificateDirectory               = "tls/node"
	titleCount                         = 100_000
)

// Formats maps the values of Config.Format to the extension that they add to a title's name.
var Formats = map[string]string{"chunks": ".playhead", "age": ".age", "plain": ""}

// clip is looped to one content of the archive.
type clip struct {
	// path is empty for a clip that ffmpeg generates from options.
	path, options string
	// weight is the content's share of the titles, relative to the others.
	weight int
	// durationDivisor, unless it is zero, makes the content that many times shorter than Config.TitleDuration.
	durationDivisor time.Duration
}

// listClips returns Config.ClipPaths or generated clips of 24 s. Those for encodes have the mix of the reference archive.
func (b *benchmark) listClips() (clips []clip) {
	for _, path := range b.ClipPaths {
		clips = append(clips, clip{path: path, weight: 1})
	}
	if len(clips) > 0 {
		return clips
	} else if b.playsEncodes() {
		return listReferenceClips()
	}
	return []clip{newOriginalClip(2870, 100)}
}

const clipOutput = " -f lavfi -i anoisesrc=d=24:r=48000:seed=1 -t 24 -ac 2 -c:a aac -b:a 128k -pix_fmt yuv420p -c:v libx264 "

func newOriginalClip(kilobitsPerSecond, gopFrameCount int) clip {
	return clip{weight: 1, options: "-f lavfi -i testsrc2=s=1280x720:r=25,noise=alls=12:allf=t" + clipOutput +
		fmt.Sprintf("-preset superfast -b:v %dk -maxrate %[1]dk -bufsize %[1]dk -g %d -sc_threshold 0",
			kilobitsPerSecond, gopFrameCount)}
}

func listReferenceClips() (clips []clip) {
	const (
		footage = "-f lavfi -i testsrc2=s=1920x1080:r=%s,noise=alls=6:allf=t" + clipOutput + "-sc_threshold 0 -b:v 5M "
		slides  = "-f lavfi -i testsrc2=s=1920x1080:r=1/12,noise=alls=12,fps=%s" + clipOutput + "-sc_threshold 0 -b:v 1M "
	)
	for _, kind := range []clip{{options: footage, weight: 4}, {options: slides, weight: 1}} {
		clips = append(clips, clip{options: fmt.Sprintf(kind.options, "30") + "-g 120", weight: kind.weight},
			clip{options: fmt.Sprintf(kind.options, "30000/1001") + "-g 250", weight: kind.weight})
	}
	return clips
}

// formatPlainName returns the name of a content without the extension of its format.
func (b *benchmark) formatPlainName(index int) string {
	return fmt.Sprintf("title-%02d%s", index, cmp.Or(filepath.Ext(b.clips[index].path), ".mp4"))
}

// createContents writes the keys and the contents, and returns the size of each.
func (b *benchmark) createContents(ctx context.Context) (sizes []int64, _ error) {
	_, err := b.runCommands(ctx, "keygen source.key", "keygen --kind segment segment.keys", "keygen --kind token token.keys",
		"certs tls")
	if err := cmp.Or(err, os.Mkdir(b.getPath(contentDirectory), 0o700),
		os.WriteFile(b.getPath("zero.key"), fmt.Appendf(nil, "%064d\n", 0), 0o600)); err != nil {
		return nil, err
	}
	if sizes, err = b.writeContents(ctx); err == nil && b.Format == "chunks" {
		_, err = b.runCommands(ctx,
			"onboard "+contentDirectory+" --chunks part-* --aes-keys zero.key --identity source.key --assume-complete")
	}
	return sizes, err
}

func (b *benchmark) writeContents(ctx context.Context) ([]int64, error) {
	sizes := make([]int64, len(b.clips))
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for index := range b.clips {
		group.Go(func() (err error) {
			sizes[index], err = b.writeContent(ctx, index)
			return err
		})
	}
	return sizes, group.Wait()
}

// createArchive writes the keys and the contents, and generates the trace.
func (b *benchmark) createArchive(ctx context.Context) error {
	sizes, err := b.createContents(ctx)
	if err != nil {
		return err
	} else if err := b.generateTrace(ctx, sizes); err != nil {
		return err
	}
	for index := 0; b.IsLocal && index < len(b.trace.Titles) && err == nil; index++ {
		name, _ := segment.DecodeTitleID(b.trace.Titles[index].ID)
		if directory := filepath.Join(archiveDirectory, filepath.Dir(name)); !b.hasFile(directory) {
			err = linkTree(b.getPath(contentDirectory), b.getPath(directory))
		}
	}
	unix.Sync() // The store's syncs would otherwise wait for the content.
	return err
}

// writePlainTitle loops the clip with index to the file plainName.
func (b *benchmark) writePlainTitle(ctx context.Context, index int, plainName string) error {
	clipPath := b.clips[index].path
	if clipPath == "" {
		clipPath = "clip-" + plainName
	}
	if b.clips[index].path == "" && !b.hasFile(clipPath) {
		if _, err := b.runProgram(ctx, "ffmpeg", strings.Fields("-v error "+b.clips[index].options+" "+clipPath)...); err != nil {
			return err
		}
	}
	duration := b.TitleDuration / max(b.clips[index].durationDivisor, 1)
	// With one input, each loop would last as long as the longer stream, and leave a gap in the other.
	_, err := b.runProgram(ctx, "ffmpeg", "-v", "error", "-stream_loop", "-1", "-i", clipPath, "-stream_loop", "-1", "-i", clipPath,
		"-map", "0:V:0", "-map", "1:a:0?", "-t", fmt.Sprint(duration.Seconds()), "-c", "copy", "-y", plainName)
	return err
}

// writeContent writes the content with index to contentDirectory, in Config.Format, and returns the size of its plaintext.
func (b *benchmark) writeContent(ctx context.Context, index int) (size int64, _ error) {
	plainName := b.formatPlainName(index)
	plainPath, contentPath := b.getPath(plainName), filepath.Join(b.getPath(contentDirectory), plainName)
	defer os.Remove(plainPath)
	if err := b.writePlainTitle(ctx, index, plainName); err != nil {
		return 0, err
	}
	plain, err := os.OpenFile(plainPath, os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer plain.Close()
	info, err := plain.Stat()
	if err != nil {
		return 0, err
	}
	switch b.Format {
	case "plain":
		err = os.Rename(plainPath, contentPath)
	case "age":
		_, err = b.runProgram(ctx, b.Program, "seal", "--identity", "source.key", plainPath, contentPath+Formats[b.Format])
	default:
		err = objectserver.WriteChunks(&freeingReader{file: plain}, contentPath, b.ChunkBytes)
	}
	return info.Size(), err
}

// freeingReader frees the blocks of file that it has read, so that a content never takes twice its size.
type freeingReader struct {
	file   *os.File
	offset int64
}

func (r *freeingReader) Read(buffer []byte) (int, error) {
	count, err := r.file.Read(buffer)
	// A file system without holes only needs more space.
	_ = unix.Fallocate(int(r.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, r.offset, int64(count))
	r.offset += int64(count)
	return count, err
}

func (b *benchmark) hasFile(name string) bool {
	_, err := os.Stat(b.getPath(name))
	return err == nil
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
