package ffmpeg

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/dimora/playhead/internal/media/subtitles"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// listSidecarTracks returns a track, without its ordinal, for each readable sidecar, and adds a warning for each other one.
func (p *titleProbe) listSidecarTracks(ctx context.Context, file source.File) (tracks []segment.TrackInfo, err error) {
	sidecars, err := file.ReadSidecars(ctx)
	for _, sidecar := range sidecars {
		if track, err := p.addSidecar(sidecar); err == nil {
			tracks = append(tracks, track)
		} else {
			description := p.data.Description
			description.Warnings = append(description.Warnings, fmt.Sprintf("subtitle file %q has no track: %.300v", sidecar.Name, err))
		}
	}
	return tracks, err
}

// addSidecar copies the cues into an index page, so that all segments of a title version come from the same text.
func (p *titleProbe) addSidecar(sidecar source.Sidecar) (track segment.TrackInfo, err error) {
	if sidecar.Err != nil {
		return track, sidecar.Err
	}
	tags := subtitles.ParseTags(sidecar.Suffix)
	text, err := subtitles.DecodeFile(sidecar.Data, tags)
	if err != nil {
		return track, err
	}
	cues, err := subtitles.ParseFile(text)
	if err != nil {
		return track, err
	}
	delay := p.data.Description.MeasureSkippedTime()
	for index := range cues {
		cues[index].Start, cues[index].End = cues[index].Start-delay, cues[index].End-delay
	}
	page, err := json.Marshal(cues)
	if err != nil {
		return track, err
	}
	p.data.SidecarPages = append(p.data.SidecarPages, p.pages.AddPages(page))
	return segment.TrackInfo{Language: tags.Language, Label: tags.Label, Roles: tags.Roles, IsDefault: tags.IsDefault}, nil
}

func (r *titleReader) readSidecarCues(sidecarIndex int) (cues []subtitles.Cue, err error) {
	page, err := r.LoadPage(r.Data.SidecarPages[sidecarIndex])
	if err == nil {
		err = json.Unmarshal(page, &cues)
	}
	return cues, err
}
