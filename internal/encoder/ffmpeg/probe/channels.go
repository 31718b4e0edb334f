package probe

import (
	"math"
	"regexp"
	"slices"
	"strings"
)

const (
	// maxChannelCount is the limit of ffmpeg's resampler.
	maxChannelCount = 64
	// maxDownmixChannelCount is the size of the largest layout that ffmpeg mixes without dropping channels.
	maxDownmixChannelCount = 8
	// maxGain is below 1, because ffmpeg's pan filter rejects some layouts if all gains are 0 or 1.
	maxGain = 0.999
)

// StereoGain holds the weights of one source channel in the left and the right output channel.
type StereoGain [2]float64

var (
	leftGain, rightGain, centerGain = StereoGain{1, 0}, StereoGain{0, 1}, StereoGain{math.Sqrt2 / 2, math.Sqrt2 / 2}

	// planarLayout matches the standard layouts without height channels.
	planarLayout = regexp.MustCompile(`^(stereo|downmix|quad|hexagonal|octagonal|\d\.\d)(\(.*\))?$`)
	channelList  = regexp.MustCompile(`^\d+ channels \((.+)\)$`)
)

// ListAudioTracks returns the streams of each audio track.
func (d *Description) ListAudioTracks() (tracks [][]*Audio) {
	for _, audio := range d.Audio {
		if !audio.JoinsPrevious {
			tracks = append(tracks, nil)
		}
		tracks[len(tracks)-1] = append(tracks[len(tracks)-1], audio)
	}
	return tracks
}

// assignChannels sets Audio.JoinsPrevious and Audio.Gains.
func assignChannels(description *Description) {
	var track []*Audio
	for _, audio := range description.Audio {
		if audio.JoinsPrevious = len(track) > 0 && canJoinTrack(track, audio); !audio.JoinsPrevious {
			track = nil
		}
		track = append(track, audio)
	}
	for _, track := range description.ListAudioTracks() {
		if len(track) > 1 || !track[0].hasStandardLayout() {
			setGains(track)
		}
	}
}

// canJoinTrack reports whether audio is the next channel of track. Broadcast and
// editing formats store each channel as a mono stream: with a speaker position, or as PCM in stereo pairs.
func canJoinTrack(track []*Audio, audio *Audio) bool {
	first := track[0]
	if first.ChannelCount != 1 || audio.ChannelCount != 1 || first.Language != audio.Language || first.Roles != audio.Roles {
		return false
	}
	if first.listChannelNames() != nil || len(track) == 1 && audio.listChannelNames() != nil {
		return !slices.ContainsFunc(track, func(other *Audio) bool { return other.ChannelLayout == audio.ChannelLayout })
	}
	return len(track) == 1 && strings.HasPrefix(audio.Codec, "pcm_") && first.Codec == audio.Codec && first.Label == audio.Label
}

// listChannelNames returns names such as "FL", or nil if the layout is a standard one or
// unknown. ffmpeg names channels without a position "UNK" or "USR".
func (a *Audio) listChannelNames() []string {
	if match := channelList.FindStringSubmatch(a.ChannelLayout); match != nil && !strings.HasPrefix(match[1], "U") {
		return strings.Split(match[1], "+")
	}
	return nil
}

func (a *Audio) hasStandardLayout() bool {
	return a.ChannelCount <= 1 || a.ChannelCount == 2 && a.ChannelLayout == "" ||
		a.ChannelCount <= maxDownmixChannelCount && planarLayout.MatchString(a.ChannelLayout)
}

// setGains makes every channel of track audible, at a level at which their sum cannot clip.
func setGains(track []*Audio) {
	var sum StereoGain
	for streamOffset, audio := range track {
		names := audio.listChannelNames()
		for channel := range audio.ChannelCount {
			gain := selectGainByIndex(streamOffset + channel)
			switch {
			case channel < len(names):
				gain = selectGainByName(names[channel])
			case strings.HasPrefix(audio.ChannelLayout, "ambisonic"):
				gain = []StereoGain{{1, 1}, {1, -1}, {}}[min(channel, 2)] // Two cardioids from W and Y.
			case len(track) > 2:
				gain = centerGain
			}
			audio.Gains = append(audio.Gains, gain)
			sum = StereoGain{sum[0] + gain[0], sum[1] + gain[1]}
		}
	}
	peak := max(sum[0], sum[1]) / maxGain
	for _, audio := range track {
		for channel, gain := range audio.Gains {
			audio.Gains[channel] = StereoGain{gain[0] / peak, gain[1] / peak}
		}
	}
}

// selectGainByIndex suits stereo pairs as well as the usual surround order, whose third and fourth channel have no side.
func selectGainByIndex(index int) StereoGain {
	if index == 2 || index == 3 {
		return centerGain
	}
	return []StereoGain{leftGain, rightGain}[index%2]
}

func selectGainByName(name string) StereoGain {
	switch name = strings.TrimSuffix(name, "C"); {
	case strings.HasSuffix(name, "L"):
		return leftGain
	case strings.HasSuffix(name, "R"):
		return rightGain
	default:
		return centerGain
	}
}
