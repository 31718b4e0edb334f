//go:build libav

package libav

// #include "shim.h"
import "C"

import (
	"errors"
	"fmt"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
)

// filterGraph applies Request.Filter. The first frame configures it. The timestamps of its video output count frames.
type filterGraph struct {
	request      *resident.Request
	consumeFrame func(*C.AVFrame) error

	// sourceOptions describes the frames for which graph was built.
	sourceOptions string
	graph         *C.AVFilterGraph
	source, sink  *C.AVFilterContext
}

// addFrame takes the buffers of frame. It returns io.EOF once the graph needs no more input.
func (g *filterGraph) addFrame(frame *C.AVFrame) error {
	// Video filters follow a change of format, and count frames. Audio filters must be restarted.
	if g.graph == nil || g.request.Video == nil && formatSourceOptions(frame) != g.sourceOptions {
		g.close()
		if err := g.open(formatSourceOptions(frame)); err != nil {
			return fmt.Errorf("configure the filters: %w", err)
		}
	}
	if err := convertError(C.av_buffersrc_add_frame(g.source, frame)); err != nil {
		return err
	}
	if err := g.drainSink(); !errors.Is(err, errNeedsInput) {
		return err
	}
	return nil
}

// flush ends the input at endTimestamp. It returns io.EOF after the last frame.
func (g *filterGraph) flush(endTimestamp C.int64_t) error {
	if g.graph == nil {
		return errors.New("no frame was decoded")
	}
	if err := convertError(C.av_buffersrc_close(g.source, endTimestamp, 0)); err != nil {
		return err
	}
	return g.drainSink()
}

func (g *filterGraph) drainSink() error {
	frame := C.av_frame_alloc()
	defer C.av_frame_free(&frame)
	for {
		if err := convertError(C.av_buffersink_get_frame(g.sink, frame)); err != nil {
			return err
		}
		if frame.time_base = C.av_buffersink_get_time_base(g.sink); g.request.Video != nil {
			frameDuration := C.av_inv_q(C.av_buffersink_get_frame_rate(g.sink))
			frame.pts, frame.time_base = C.av_rescale_q(frame.pts, frame.time_base, frameDuration), frameDuration
		}
		if err := g.consumeFrame(frame); err != nil {
			return err
		}
		C.av_frame_unref(frame)
	}
}

func formatSourceOptions(frame *C.AVFrame) string {
	options := fmt.Sprintf("time_base=%d/%d", frame.time_base.num, frame.time_base.den)
	if frame.nb_samples > 0 {
		var layout [512]C.char
		C.av_channel_layout_describe(&frame.ch_layout, &layout[0], C.size_t(len(layout)))
		return fmt.Sprintf("%s:sample_rate=%d:sample_fmt=%s:channel_layout=%s", options, frame.sample_rate,
			C.GoString(C.av_get_sample_fmt_name(int32(frame.format))), C.GoString(&layout[0]))
	}
	if C.NEGOTIATES_COLOR != 0 {
		options += fmt.Sprintf(":colorspace=%d:range=%d", frame.colorspace, frame.color_range)
	}
	return fmt.Sprintf("%s:video_size=%dx%d:pix_fmt=%d:pixel_aspect=%d/%d", options, frame.width, frame.height, frame.format,
		frame.sample_aspect_ratio.num, max(frame.sample_aspect_ratio.den, 1))
}

func (g *filterGraph) open(sourceOptions string) error {
	sourceName, sinkName, outputFormat := "buffer@source", "buffersink@sink", "format=yuv420p"
	if g.request.Video == nil {
		sourceName, sinkName, outputFormat = "abuffer@source", "abuffersink@sink", "aformat=sample_fmts=fltp"
	}
	g.graph, g.sourceOptions = C.avfilter_graph_alloc(), sourceOptions
	g.graph.nb_threads = C.int(g.request.FilterThreadCount)
	description := fmt.Sprintf("%s=%s,%s,%s,%s", sourceName, sourceOptions, g.request.Filter, outputFormat, sinkName)
	if err := convertError(C.avfilter_graph_parse_ptr(g.graph, convertString(description), nil, nil, nil)); err != nil {
		return err
	}
	if err := convertError(C.avfilter_graph_config(g.graph, nil)); err != nil {
		return err
	}
	g.source = C.avfilter_graph_get_filter(g.graph, convertString(sourceName))
	g.sink = C.avfilter_graph_get_filter(g.graph, convertString(sinkName))
	if g.request.Video == nil {
		C.av_buffersink_set_frame_size(g.sink, samplesPerAACFrame)
	}
	return nil
}

func (g *filterGraph) close() {
	graph := g.graph
	C.avfilter_graph_free(&graph)
	g.graph = nil
}
