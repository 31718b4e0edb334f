package dispatch

import (
	"iter"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// Audio is interleaved with video, so a claim for video also copies the audio in the bytes that it reads. That copy has no lease:
// audio gets a claim of its own if it is still missing in a must window, or when its video is ready. See journal/audio-copy.md.

// iterateSessionCursors yields the cursors for tracks of one kind that the viewer's session has in its title.
// A stock player has one viewer for each track.
func (v *viewer) iterateSessionCursors(kind segment.TrackKind) iter.Seq[*cursor] {
	return func(yield func(*cursor) bool) {
		for _, member := range v.session.viewers {
			for _, current := range member.cursors {
				if member.title == v.title && current.track.id.Kind() == kind && !yield(current) {
					return
				}
			}
		}
	}
}

// awaitsVideo reports whether the segment at index is copied audio that a claim for video is expected to publish.
func (c *cursor) awaitsVideo(index uint32) bool {
	if !c.track.isCopiedAudio || !c.viewer.CopiesAudio {
		return false
	}
	tier := c.viewer.findTier(index)
	for video := range c.viewer.iterateSessionCursors(segment.KindVideo) {
		pending := video.track.pending[index]
		if tier != demand.Must && video.viewer.findTier(index) <= tier && !video.track.ready.Contains(index) &&
			(pending == nil || pending.split == nil && pending.failure == nil) {
			return true
		}
	}
	return false
}

// addCopiedAudio adds the session's missing audio to a claim for whole video segments of owner.
func addCopiedAudio(planned *claim.Claim, owner *viewer) {
	if planned.Track.Kind() != segment.KindVideo || !planned.Part.IsWhole() {
		return
	}
	for audio := range owner.iterateSessionCursors(segment.KindAudio) {
		missing := planned.Segments
		for !missing.IsEmpty() && !audio.track.isUntried(missing.Start) {
			missing.Start++
		}
		for !missing.IsEmpty() && !audio.track.isUntried(missing.End-1) {
			missing.End--
		}
		if audio.track.isCopiedAudio && !missing.IsEmpty() {
			planned.AudioTrack, planned.AudioSegments = audio.track.id, missing
			return
		}
	}
}

// requeueAudio ends the wait of the audio that is missing although video, whose segment at index has become ready, has passed it.
func (t *titleTable) requeueAudio(video *track, index uint32) {
	for _, audio := range video.title.tracks {
		if !audio.isCopiedAudio || video.id.Kind() != segment.KindVideo {
			continue
		}
		if video.ready.Contains(audio.ready.FindMissing(index)) {
			t.scheduleRescan(video.title, t.now)
		}
	}
}
