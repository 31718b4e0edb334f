package probe

import (
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/dimora/playhead/internal/media"
)

const (
	// maxChannelCount is the limit of ffmpeg's resampler.
	maxChannelCount = 64
	// maxDownmixChannelCount is the size of the largest layout that ffmpeg mixes without dropping channels.
	maxDownmixChannelCount = 8
	// maxGain is below 1, because ffmpeg's pan filter rejects some layouts if all gains are 0 or 1.
	maxGain = 0.999
)

var (
	leftGain, rightGain, centerGain = media.StereoGain{
		1, 0}, media.StereoGain{0, 1}, media.StereoGain{math.Sqrt2 / 2, math.Sqrt2 / 2}

	// planarLayout matches the standard layouts without height channels.
	planarLayout = regexp.MustCompile(`^(stereo|downmix|quad|hexagonal|octagonal|\d\.\d)(\(.*\))?$`)
	// masterCodec matches the codecs of editing and preservation formats, which derive a surround layout from the channel count.
	masterCodec = regexp.MustCompile(`^(pcm_[sfu]\d|flac$|alac$|wavpack$|tta$)`)
	channelList = regexp.MustCompile(`^\d+ channels \((.+)\)$`)
)

// assignChannels sets Audio.JoinsPrevious, Audio.Gains and Audio.IsLimited.
func assignChannels(description *media.Description) {
	var track []*media.Audio
	for _, audio := range description.Audio {
		if audio.JoinsPrevious = len(track) > 0 && canJoinTrack(track, audio); !audio.JoinsPrevious {
			track = nil
		}
		track = append(track, audio)
	}
	for _, track := range description.ListAudioTracks() {
		if len(track) > 1 || !hasStandardLayout(track[0]) {
			setGains(track)
		} else {
			track[0].IsLimited = track[0].ChannelCount > 2 && masterCodec.MatchString(track[0].Codec)
		}
	}
}

// sortProgramStreamAudio orders the audio of a program stream by stream number, which is part of the ID on a DVD.
// ffprobe lists it by first packet, which differs between the files of one film.
func sortProgramStreamAudio(description *media.Description) {
	computeRank := func(audio *media.Audio) []int64 {
		const firstMPEGAudioID, privateNumberMask = 0x1c0, 7
		if audio.ID >= firstMPEGAudioID {
			return []int64{audio.ID - firstMPEGAudioID, audio.ID}
		}
		return []int64{audio.ID & privateNumberMask, audio.ID}
	}
	if description.Format == media.FormatMPEGPS {
		slices.SortStableFunc(description.Audio, func(a, b *media.Audio) int { return slices.Compare(computeRank(a), computeRank(b)) })
	}
}

// canJoinTrack reports whether audio is the next channel of track. Broadcast and
// editing formats store each channel as a mono stream: with a speaker position, or as PCM in stereo pairs.
func canJoinTrack(track []*media.Audio, audio *media.Audio) bool {
	first := track[0]
	if first.ChannelCount != 1 || audio.ChannelCount != 1 || first.Language != audio.Language || first.Roles != audio.Roles {
		return false
	}
	if listChannelNames(first) != nil || len(track) == 1 && listChannelNames(audio) != nil {
		return !slices.ContainsFunc(track, func(other *media.Audio) bool { return other.ChannelLayout == audio.ChannelLayout })
	}
	return len(track) == 1 && strings.HasPrefix(audio.Codec, "pcm_") && first.Codec == audio.Codec && first.Label == audio.Label
}

// listChannelNames returns names such as "FL", or nil if the layout is a standard one or
// unknown. ffmpeg names channels without a position "UNK" or "USR".
func listChannelNames(audio *media.Audio) []string {
	if match := channelList.FindStringSubmatch(audio.ChannelLayout); match != nil && !strings.HasPrefix(match[1], "U") {
		return strings.Split(match[1], "+")
	}
	return nil
}

func hasStandardLayout(audio *media.Audio) bool {
	return audio.ChannelCount <= 1 || audio.ChannelCount == 2 && audio.ChannelLayout == "" ||
		audio.ChannelCount <= maxDownmixChannelCount && planarLayout.MatchString(audio.ChannelLayout)
}

// setGains makes every channel of track audible. Any of them can be unused, so their number does not lower the level.
func setGains(track []*media.Audio) {
	var sum media.StereoGain
	for streamOffset, audio := range track {
		names := listChannelNames(audio)
		for channel := range audio.ChannelCount {
			gain := selectGainByIndex(streamOffset + channel)
			switch {
			case channel < len(names):
				gain = selectGainByName(names[channel])
			case strings.HasPrefix(audio.ChannelLayout, "ambisonic"):
				gain = []media.StereoGain{{1, 1}, {1, -1}, {}}[min(channel, 2)] // Two cardioids from W and Y.
			case len(track) > 2:
				gain = centerGain
			}
			audio.Gains = append(audio.Gains, gain)
			sum = media.StereoGain{sum[0] + gain[0], sum[1] + gain[1]}
		}
	}
	peak := max(sum[0], sum[1])
	isLimited := peak > 1 && !strings.HasPrefix(track[0].ChannelLayout, "ambisonic")
	if isLimited {
		peak = 1
	}
	peak /= maxGain
	for _, audio := range track {
		audio.IsLimited = isLimited
		for channel, gain := range audio.Gains {
			audio.Gains[channel] = media.StereoGain{gain[0] / peak, gain[1] / peak}
		}
	}
}

// selectGainByIndex suits stereo pairs as well as the usual surround order, whose third and fourth channel have no side.
func selectGainByIndex(index int) media.StereoGain {
	if index == 2 || index == 3 {
		return centerGain
	}
	return []media.StereoGain{leftGain, rightGain}[index%2]
}

func selectGainByName(name string) media.StereoGain {
	switch name = strings.TrimSuffix(name, "C"); {
	case strings.HasSuffix(name, "L"):
		return leftGain
	case strings.HasSuffix(name, "R"):
		return rightGain
	default:
		return centerGain
	}
}
