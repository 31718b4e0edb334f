package ffmpeg

import (
	"bytes"
	"cmp"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/matroska"
	"github.com/dimora/playhead/internal/media/container/mp4"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/segment"
)

// FuzzContainers requires that no source makes a container parser panic, or fail without naming the source as the cause.
func FuzzContainers(f *testing.F) {
	for _, options := range []string{"mp4", "mp4 -movflags frag_keyframe", "matroska", "matroska -live 1", "mpegts", "vob"} {
		data := generateFile(f, "bin", "-f lavfi -i color=s=16x16:r=2:d=3 -c:v mpeg4 -g 3 -bf 1 -f %s", options)
		f.Add(data)
		f.Add(bytes.Repeat(data, 2))
	}
	f.Add(generateFile(f, "mkv", "-f lavfi -i color=s=16x16 -f lavfi -i anullsrc -t 0.2 %s", mainOptions))
	f.Add(generateFile(f, "vob", "-f lavfi -i sine=r=48000:d=0.1 -c:a pcm_dvd"))
	f.Fuzz(func(t *testing.T, data []byte) {
		source := io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
		const firstLPCMStreamID = 0xA0
		_, lpcmErr := input.BuildLPCMInput(container.NewReader(source), media.TimeRange{Stream: &media.Stream{ID: firstLPCMStreamID}})
		for _, err := range []error{
			lpcmErr, feedIndexedVideo(container.NewReader(source)),
			readMPEGVideo(t, source, media.FormatMPEGTS, 0x100), readMPEGVideo(t, source, media.FormatMPEGPS, 0x1E0),
		} {
			require.True(t, err == nil || reader.IsDamage(err), "%v", err)
		}
	})
}

func readMPEGVideo(t *testing.T, source *io.SectionReader, format string, streamID int64) error {
	description := &media.Description{Format: format, Video: &media.Video{Stream: media.Stream{ID: streamID, End: time.Minute}}}
	program := mpeg.SelectStreams(source, []int64{streamID})
	layout, _, _, err := mpeg.ScanLayout(program, description, nil)
	require.NoError(t, err)
	shifted, err := io.ReadAll(mpeg.ApplySpans(program, layout.Spans))
	require.NoError(t, err)
	require.Len(t, shifted, int(source.Size()))
	timeRange := media.TimeRange{
		Stream: &description.Video.Stream, Kind: segment.KindVideo, Start: 2 * time.Second, End: time.Minute,
	}
	_, readErr := io.ReadAll(input.ListSectionInputs(layout, source, description, timeRange)[0].Command.Source)
	_, _, err = mpeg.FindVideoExcerpt(source, description, timeRange)
	return cmp.Or(readErr, err)
}

// FuzzBitstream requires that no configuration record or packet makes a bitstream parser panic.
func FuzzBitstream(f *testing.F) {
	for record, options := range map[string]string{"avcC": h264Options, "hvcC": hevcOptions} {
		data := generateFile(f, "mp4", "-f lavfi -i color=s=64x64:d=0.04 %s", options)
		f.Add(data[bytes.LastIndex(data, []byte(record))+len(record):], data[bytes.Index(data, []byte("mdat"))+4:])
	}
	f.Fuzz(func(t *testing.T, configuration, packet []byte) {
		for _, codec := range []string{"h264", "hevc", "mpeg2video"} {
			video := &media.Video{Stream: media.Stream{Codec: codec}, PixelAspectRatio: -1}
			require.False(t, container.HasBitstreamAspectRatio(video, configuration, packet))
			require.True(t, container.MayChangeFormat(codec, configuration, packet) || len(configuration) > 0)
		}
	})
}

func feedIndexedVideo(reader *container.Reader) (err error) {
	const firstPacketOffset = 44
	description := &media.Description{Video: &media.Video{Stream: media.Stream{ID: 1, FirstPacketOffset: firstPacketOffset}}}
	var pages container.Pages
	var index container.Index
	if tables, tablesErr := mp4.ReadTables(reader, nil); tablesErr == nil {
		tables.DescribePlainFile(reader)
		index = tables.BuildIndex(description, &pages)
	} else if metadata, metadataErr := matroska.ReadMetadata(reader); metadataErr == nil {
		metadata.DescribePlainFile(reader)
		index, err = matroska.BuildIndex(metadata, reader, description, &pages)
	} else {
		return metadataErr
	}
	if err != nil || !index.HasStream(0) {
		return err
	}
	timeRange := media.TimeRange{
		Stream: &description.Video.Stream, Kind: segment.KindVideo, Start: 2 * time.Second, End: time.Minute,
	}
	excerpt, err := index.FindExcerpt(reader, pages.LoadPage, timeRange)
	if err != nil {
		return err
	}
	isDisposable := func(payload []byte) bool { return container.IsDisposableH264(payload, 4) }
	return excerpt.WritePackets(io.Discard, reader, timeRange, isDisposable)
}
