package probe

import (
	"slices"

	"github.com/dimora/playhead/internal/media"
)

// addAudio appends audio to description, unless it is the AC-3 substream of TrueHD, which no stream specifier selects alone.
func (r *report) addAudio(description *media.Description, audio *media.Audio) {
	isParent := func(other *media.Audio) bool { return other.ProgramID != 0 && other.ID == audio.ID }
	if slices.ContainsFunc(description.Audio, isParent) {
		return
	}
	isSubstream := func(other streamReport) bool { return other.Index != audio.Index && other.getID() == audio.ID }
	hasIndex := func(member streamReport) bool { return member.Index == audio.Index }
	for _, program := range r.Programs {
		if audio.Codec == "truehd" && slices.ContainsFunc(r.Streams, isSubstream) && slices.ContainsFunc(program.Streams, hasIndex) {
			audio.ProgramID = program.ID
		}
	}
	description.Audio = append(description.Audio, audio)
}
