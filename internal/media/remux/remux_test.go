package remux

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/audioframes"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mp4"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/segment/fragment"
)

// fixedIndex returns the same samples, with millisecond timestamps, for every time range.
type fixedIndex struct {
	mp4.Index
	samples []container.Sample
}

func (i fixedIndex) FindExcerpt(*container.Reader, container.PageLoader, media.TimeRange) (*container.Excerpt, error) {
	return &container.Excerpt{Samples: slices.Clone(i.samples), Timescale: 1000}, nil
}

// newFixedSource returns a source with one packet for each element of milliseconds.
func newFixedSource(packet []byte, milliseconds ...int64) *Source {
	var index fixedIndex
	var content []byte
	for number, timestamp := range milliseconds {
		index.samples = append(index.samples,
			container.Sample{Offset: int64(len(content)), Size: int64(len(packet) + 1), PTS: timestamp})
		content = append(append(content, packet...), byte(number+1))
	}
	return &Source{
		Content: io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), Index: index,
		Description: &media.Description{
			Video: &media.Video{Stream: media.Stream{End: 2300 * time.Millisecond}},
			Audio: []*media.Audio{{SampleRate: 44100, FrameStep: media.AACFrameSamples}},
		},
	}
}

var (
	fixedPlan = Plan{
		Video: videoPlan{FrameTicks: 4004, DelayTicks: 4004}, Audio: map[int]audioPlan{0: {Phase: 16, ChannelCount: 2}},
	}
	fixedManifest = &segment.Manifest{Duration: 2300 * time.Millisecond}
	fixedTrack    = &segment.TrackInfo{Track: segment.TrackOriginal, Starts: segment.NewStartTimes(0, 2002*time.Millisecond)}
	idrPacket     = []byte{0, 0, 0, 2, 0x65}
)

// rebuildFixedSegment returns segment 1 of packets that an earlier release has accepted. It requires the same bytes from
// BuildSegment and RebuildSegment for validPacket.
func rebuildFixedSegment(
	t *testing.T, plan Plan, track *segment.TrackInfo, packet, validPacket []byte, milliseconds ...int64,
) []byte {
	rebuildFrom := func(packet []byte) []byte {
		rebuilt, err := plan.RebuildSegment(*newFixedSource(packet, milliseconds...), fixedManifest, track, 1,
			func([]byte) bool { return true })
		require.NoError(t, err)
		return rebuilt
	}
	built, err := plan.BuildSegment(newFixedSource(validPacket, milliseconds...), fixedManifest, track, 1)
	require.NoError(t, err)
	require.Equal(t, rebuildFrom(validPacket), built)
	return rebuildFrom(packet)
}

// Stores hold only the digests of such segments. A change that fails this test makes them unplayable.
func TestSegmentBytesNeverChange(t *testing.T) {
	wholeFrame := []byte{0, 0, 0, 3, 0x65, 0x88}
	video := rebuildFixedSegment(t, fixedPlan, fixedTrack, idrPacket, wholeFrame, 2002, 2135, 2069, 2035, 2102, 2250)
	require.Equal(t, "dd39ccc0382edb0cd8e6cf13a32d518712bf94ae4cb9d467bea94b317bdbda7d", segment.ComputeDigest(video).String())

	rescaledPlan := fixedPlan
	rescaledPlan.Video.Timescale = 10020
	rescaled := rebuildFixedSegment(t, rescaledPlan, fixedTrack, idrPacket, wholeFrame, 2002, 2135, 2069, 2250)
	require.Equal(t, "19328fb70aa7ade264304a80f1e13a5e08d088104780d5047bf0a4da67a6b567", segment.ComputeDigest(rescaled).String())

	track := &segment.TrackInfo{
		Track:     segment.NewTrack(segment.KindAudio, 0).ToCopied(),
		FrameRate: segment.FrameRate{Frames: 44100, Seconds: media.AACFrameSamples},
	}
	audio := rebuildFixedSegment(t, fixedPlan, track, []byte{0x21}, audioframes.BuildSilentFrame(2), 1997, 2020, 2044, 2113)
	require.Equal(t, "c8fb0a2eefc3fac63f94d3651c74f60cb17fede9fc6cedb3b97abf7d2e3720ef", segment.ComputeDigest(audio).String())

	track = &segment.TrackInfo{FrameRate: segment.FrameRate{Frames: 3, Seconds: 1}, Starts: segment.NewStartTimes(0, time.Second)}
	aligned, err := fragment.NewCut(fixedManifest, track, 1).Join([][]byte{video, video})
	require.NoError(t, err)
	require.Equal(t, "fc3e4d7314f430a64a3a2e013522632f1a1ce58d8b5fe086282ed084b3d2dade", segment.ComputeDigest(aligned).String())
}

func TestBaselineToolsThatBrowsersLackAreRefused(t *testing.T) {
	const record = "\x01\x42\x00\x0a\xff\xe1\x00\x06\x67\x42\x00\x0a\xda\x79\x01\x00\x04\x68"
	_, err := new(videoPlan).parseConfiguration([]byte(record + "\xce\x3c\x80"))
	require.NoError(t, err)
	for _, pps := range []string{"\xce\x3d\x80", "\xc5\xf1\xe4"} {
		_, err = new(videoPlan).parseConfiguration([]byte(record + pps))
		require.ErrorContains(t, err, "slice groups or redundant pictures")
	}
}

func FuzzPacketsAndConfigurations(f *testing.F) {
	f.Add(idrPacket)
	f.Add([]byte("\x01\x42\xc0\x0a\xff\xe1\x00\x06\x67\x42\xc0\x0a\xda\x79\x01\x00\x04\x68\xce\x0f\xc8"))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, packetErr := fixedPlan.BuildSegment(newFixedSource(data, 2002), fixedManifest, fixedTrack, 1)
		_, configurationErr := new(videoPlan).parseConfiguration(data)
		errs := []error{packetErr, configurationErr}
		for _, name := range []string{"hevc", "vp9", "av1"} {
			plan, source := videoPlan{Codec: name}, newFixedSource(data, 0)
			source.Description.Video.PixelAspectRatio = 1
			format, err := plan.newCodec(source).configure(data)
			if err == nil {
				_, _ = plan.buildInit(source.Description.Video, format)
			}
			_, packetErr := plan.newCodec(source).convertPacket(data, 0)
			errs = append(errs, err, packetErr, plan.newCodec(source).checkFrame(data))
			plan.Color = &statedColor{Primaries: colorBT709, Transfer: colorBT709, Matrix: colorBT601}
			plan.applyDisplayProperties(picture{data: data, isKeyframe: true})
		}
		opus := (&audioPlan{Codec: "opus"}).newCodec(&media.Audio{SampleRate: opusSampleRate, FrameStep: opusFrameSamples})
		_, opusErr := opus.configure(data)
		for _, err := range append(errs, opusErr, opus.checkFrames([]audioframes.Frame{{Data: data}, {}})) {
			require.True(t, err == nil || problem.GetCode(err).IsPermanent(), "%v", err)
		}
	})
}
