package probe

import (
	"math"
	"strconv"
	"strings"
	"time"
)

// report is the JSON output of ffprobe.
type report struct {
	Format struct {
		Name         string  `json:"format_name"`
		ProgramCount int     `json:"nb_programs"`
		StartTime    seconds `json:"start_time"`
		Duration     seconds `json:"duration"`
	} `json:"format"`
	Streams []streamReport `json:"streams"`
	Entries []entryReport  `json:"packets_and_frames"`
}

type streamReport struct {
	Index       int               `json:"index"`
	ID          string            `json:"id"`
	Type        string            `json:"codec_type"`
	Codec       string            `json:"codec_name"`
	TimeBase    ratio             `json:"time_base"`
	StartPTS    *int64            `json:"start_pts"`
	Duration    seconds           `json:"duration"`
	Disposition map[string]int    `json:"disposition"`
	Tags        map[string]string `json:"tags"`
	SampleRate  int64             `json:"sample_rate,string"`

	CodecTag      string `json:"codec_tag_string"`
	ChannelCount  int    `json:"channels"`
	ChannelLayout string `json:"channel_layout"`

	Width             int    `json:"width"`
	Height            int    `json:"height"`
	SampleAspectRatio ratio  `json:"sample_aspect_ratio"`
	BaseFrameRate     ratio  `json:"r_frame_rate"`
	AverageFrameRate  ratio  `json:"avg_frame_rate"`
	ReorderDepth      int    `json:"has_b_frames"`
	NALLengthSize     int    `json:"nal_length_size,string"`
	FieldOrder        string `json:"field_order"`
	PixelFormat       string `json:"pix_fmt"`
	ColorSpace        string `json:"color_space"`
	ColorPrimaries    string `json:"color_primaries"`
	ColorTransfer     string `json:"color_transfer"`
	SideData          []struct {
		DisplayMatrix string `json:"displaymatrix"`
	} `json:"side_data_list"`

	// packets and frames are the first ones of the stream.
	packets, frames []entryReport
}

// entryReport is a packet or a decoded frame.
type entryReport struct {
	Type        string `json:"type"`
	StreamIndex int    `json:"stream_index"`

	PTS      *int64 `json:"pts"`
	Position int64  `json:"pos,string"`
	Flags    string `json:"flags"`

	Timestamp    *int64 `json:"best_effort_timestamp"`
	SampleCount  int64  `json:"nb_samples"`
	IsInterlaced int    `json:"interlaced_frame"`
}

// setEntries keeps the entries that belong to the stream.
func (s *streamReport) setEntries(entries []entryReport) {
	s.packets, s.frames = nil, nil
	for _, entry := range entries {
		switch {
		case entry.StreamIndex != s.Index:
		case entry.Type == "packet":
			s.packets = append(s.packets, entry)
		case entry.Type == "frame":
			s.frames = append(s.frames, entry)
		}
	}
}

func (s *streamReport) convertTimestamp(ticks int64) time.Duration {
	return convertSeconds(float64(ticks) * s.TimeBase.getValue())
}

func convertSeconds(value float64) time.Duration { return time.Duration(math.Round(value * 1e9)) }

// seconds is a decimal number of seconds. Other text, such as "N/A", is an error.
type seconds time.Duration

func (s *seconds) UnmarshalText(text []byte) error {
	value, err := strconv.ParseFloat(string(text), 64)
	*s = seconds(convertSeconds(value))
	return err
}

// ratio is "N/D" or "N:D". Other text leaves it zero, which means unknown.
type ratio struct{ numerator, denominator int64 }

func (r *ratio) UnmarshalText(text []byte) error {
	numerator, denominator, _ := strings.Cut(strings.ReplaceAll(string(text), ":", "/"), "/")
	r.numerator, _ = strconv.ParseInt(numerator, 10, 32)
	r.denominator, _ = strconv.ParseInt(denominator, 10, 32)
	return nil
}

func (r ratio) getValue() float64 {
	if r.numerator <= 0 || r.denominator <= 0 {
		return 0
	}
	return float64(r.numerator) / float64(r.denominator)
}

func computeGCD(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
