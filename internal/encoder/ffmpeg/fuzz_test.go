package ffmpeg

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/container"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/container/matroska"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/container/mp4"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/container/mpeg"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// FuzzContainers requires that no source makes a container parser panic, or fail without naming the source as the cause.
func FuzzContainers(f *testing.F) {
	for _, options := range []string{"mp4", "mp4 -movflags frag_keyframe", "matroska", "matroska -live 1", "mpegts", "vob"} {
		data := generateFile(f, "bin", "-f lavfi -i color=s=16x16:r=2:d=3 -c:v mpeg4 -g 3 -bf 1 -f %s", options)
		f.Add(data)
		f.Add(bytes.Repeat(data, 2))
	}
	f.Add(generateFile(f, "vob", "-f lavfi -i sine=r=48000:d=0.1 -c:a pcm_dvd"))
	f.Fuzz(func(t *testing.T, data []byte) {
		source := io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
		spans, err := mpeg.FindSpans(source)
		require.NoError(t, err)
		shifted, err := io.ReadAll(mpeg.ApplySpans(source, spans))
		require.NoError(t, err)
		require.Len(t, shifted, len(data))

		const firstLPCMStreamID = 0xA0
		_, lpcmErr := mpeg.BuildLPCMInput(container.NewReader(source), input.Window{Stream: &probe.Stream{ID: firstLPCMStreamID}})
		for _, err := range []error{lpcmErr, feedIndexedVideo(container.NewReader(source))} {
			require.True(t, err == nil || isDecodingFailure(err) || problem.GetCode(err) == problem.SourceDamaged, "%v", err)
		}
	})
}

func feedIndexedVideo(reader *container.Reader) (err error) {
	const firstPacketOffset = 44
	description := &probe.Description{Video: &probe.Video{Stream: probe.Stream{ID: 1, FirstPacketOffset: firstPacketOffset}}}
	var pages container.Pages
	var index container.Index
	if tables, tablesErr := mp4.ReadTables(reader); tablesErr == nil {
		index = tables.BuildIndex(description, &pages)
	} else {
		index, err = matroska.BuildIndex(reader, description, &pages)
	}
	if err != nil || !index.HasStream(0) {
		return err
	}
	window := input.Window{Stream: &description.Video.Stream, Kind: segment.KindVideo, Start: 2 * time.Second, End: time.Minute}
	excerpt, err := index.FindExcerpt(reader, pages.LoadPage, window)
	if err != nil {
		return err
	}
	isDisposable := func(payload []byte) bool { return container.IsDisposableH264(payload, 4) }
	return excerpt.BuildInput(reader, window, isDisposable).Command.Feed(io.Discard)
}
