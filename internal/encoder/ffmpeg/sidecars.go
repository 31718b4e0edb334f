package ffmpeg

import (
	"context"
	"encoding/json"
	"fmt"
	"sort"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/media/subtitles"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// minTimecodeOffset is the time before which no file is taken to count from a timecode, unless its title has ended by then.
const minTimecodeOffset = 10 * time.Minute

// listSidecarTracks returns a track, without its ordinal, for each readable sidecar, and adds a warning for each other one.
// It copies the cues into an index page, so that all segments of a title version come from the same text.
func (p *titleProbe) listSidecarTracks(ctx context.Context, file source.File) (tracks []segment.TrackInfo, err error) {
	sidecars, err := file.ReadSidecars(ctx)
	if err != nil {
		return nil, err
	}
	description := p.data.Description
	readTimecode := sync.OnceValues(func() (time.Duration, error) {
		if description.Video == nil {
			return 0, nil
		}
		return probe.ReadStartTimecode(ctx, p.runner, p.source, description.Video.SourceFrameDuration)
	})
	for _, sidecar := range sidecars {
		tags := subtitles.ParseTags(sidecar.Suffix)
		cues, err := parseSidecar(sidecar, tags)
		if err != nil {
			description.Warnings = append(description.Warnings, fmt.Sprintf("subtitle file %q has no track: %.300v", sidecar.Name, err))
			continue
		}
		if err := p.alignCues(sidecar.Name, cues, readTimecode); err != nil {
			return nil, err
		}
		page, err := json.Marshal(cues)
		if err != nil {
			return nil, err
		}
		p.data.SidecarPages = append(p.data.SidecarPages, p.pages.AddPages(page))
		tracks = append(tracks, segment.TrackInfo{
			Language: tags.Language, Label: tags.Label, Roles: tags.Roles, IsDefault: tags.IsDefault,
		})
	}
	return tracks, nil
}

func parseSidecar(sidecar source.Sidecar, tags subtitles.Tags) ([]subtitles.Cue, error) {
	if sidecar.Err != nil {
		return nil, sidecar.Err
	}
	text, err := subtitles.DecodeFile(sidecar.Data, tags)
	if err != nil {
		return nil, err
	}
	return subtitles.ParseFile(text)
}

// alignCues converts the sorted cues of the sidecar fileName to media time. They count from the start of the source or,
// if only that lets them fit the title, from its start timecode. It adds a warning if both fit, or neither.
func (p *titleProbe) alignCues(fileName string, cues []subtitles.Cue, readTimecode func() (time.Duration, error)) error {
	description := p.data.Description
	duration, offset := description.FindEnd()-description.Origin, description.MeasureSkippedTime()
	countLateCues := func(offset time.Duration) int {
		return len(cues) - sort.Search(len(cues), func(index int) bool { return cues[index].Start-offset >= duration })
	}
	if first := cues[0].Start; first >= min(minTimecodeOffset, offset+duration) {
		timecode, err := readTimecode()
		if err != nil {
			return err
		}
		isPlausible := timecode >= minTimecodeOffset || timecode > 0 && first >= offset+duration
		if isPlausible && timecode < cues[0].End {
			if countLateCues(timecode) < countLateCues(offset) {
				offset = timecode
			} else if countLateCues(offset) == 0 {
				description.Warnings = append(description.Warnings, fmt.Sprintf(
					"subtitle file %q is shown too late if its times count from the start timecode, %s", fileName, timecode))
			}
		}
	}
	if lateCount := countLateCues(offset); 10*lateCount > len(cues) {
		description.Warnings = append(description.Warnings, fmt.Sprintf(
			"%d of the %d cues of subtitle file %q start after the end of the title, %s", lateCount, len(cues), fileName, duration))
	}
	for index := range cues {
		cues[index].Start, cues[index].End = cues[index].Start-offset, cues[index].End-offset
	}
	return nil
}

func (r *titleReader) readSidecarCues(sidecarIndex int) (cues []subtitles.Cue, err error) {
	page, err := r.LoadPage(r.Data.SidecarPages[sidecarIndex])
	if err == nil {
		err = json.Unmarshal(page, &cues)
	}
	return cues, err
}
