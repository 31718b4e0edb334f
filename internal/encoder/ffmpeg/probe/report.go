package probe

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// report is the JSON output of ffprobe.
type report struct {
	Format struct {
		Name      string  `json:"format_name"`
		StartTime seconds `json:"start_time"`
		Duration  seconds `json:"duration"`
	} `json:"format"`
	Programs []struct {
		ID      int            `json:"program_id"`
		Streams []streamReport `json:"streams"`
	} `json:"programs"`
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
	FrameCount        int64  `json:"nb_frames,string"`
	Profile           string `json:"profile"`
	ReorderDepth      int    `json:"has_b_frames"`
	NALLengthSize     int    `json:"nal_length_size,string"`
	FieldOrder        string `json:"field_order"`
	PixelFormat       string `json:"pix_fmt"`
	ColorSpace        string `json:"color_space"`
	ColorRange        string `json:"color_range"`
	ColorPrimaries    string `json:"color_primaries"`
	ColorTransfer     string `json:"color_transfer"`

	SideData []sideDataReport `json:"side_data_list"`
	// ConfigurationDump needs -show_data.
	ConfigurationDump string `json:"extradata"`

	// packets and frames are the first ones of the stream.
	packets, frames []entryReport
}

type sideDataReport struct {
	DisplayMatrix string `json:"displaymatrix"`
	// DolbyVisionCompatibility identifies the standard that the base layer conforms to. 0 is none.
	DolbyVisionCompatibility int `json:"dv_bl_signal_compatibility_id"`
	DolbyVisionProfile       int `json:"dv_profile"`
}

// entryReport is a packet or a decoded frame.
type entryReport struct {
	Type        string `json:"type"`
	StreamIndex int    `json:"stream_index"`

	PTS      *int64 `json:"pts"`
	DTS      *int64 `json:"dts"`
	Position int64  `json:"pos,string"`
	Flags    string `json:"flags"`

	Timestamp    *int64 `json:"best_effort_timestamp"`
	SampleCount  int64  `json:"nb_samples"`
	IsInterlaced int    `json:"interlaced_frame"`

	Width          int    `json:"width"`
	Height         int    `json:"height"`
	ColorSpace     string `json:"color_space"`
	ColorPrimaries string `json:"color_primaries"`
	ColorTransfer  string `json:"color_transfer"`

	SideData []sideDataReport `json:"side_data_list"`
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

// getStatistic returns a Matroska tag that a muxer has written, with or without a language.
func (s *streamReport) getStatistic(name string) string {
	return cmp.Or(s.Tags[name], s.Tags[name+"-eng"])
}

// getDeclaredFrameCount returns 0 if the container does not state the count.
func (s *streamReport) getDeclaredFrameCount() int64 {
	count, _ := strconv.ParseInt(s.getStatistic("NUMBER_OF_FRAMES"), 10, 64)
	return cmp.Or(s.FrameCount, count)
}

// getDeclaredDuration returns 0 if the container does not state the duration.
func (s *streamReport) getDeclaredDuration() time.Duration {
	var hours, minutes, rest float64
	_, _ = fmt.Sscanf(s.getStatistic("DURATION"), "%f:%f:%f", &hours, &minutes, &rest)
	return cmp.Or(convertSeconds(3600*hours+60*minutes+rest), time.Duration(s.Duration))
}

func (s *streamReport) getID() int64 {
	id, _ := strconv.ParseInt(s.ID, 0, 64)
	return id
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
