package segment

import (
	"cmp"
	"encoding/json"
	"strings"
	"time"
)

const (
	// UnknownSidecarRevision equals the revision of no set of sidecars.
	UnknownSidecarRevision = "unknown"
	// revisionSeparator occurs in no revision of a source.
	revisionSeparator = "\n"
)

// Origin states what a manifest was probed from. It is zero in the oldest manifests.
type Origin struct {
	// Revision and Generation are those of the TitleRef.
	Revision        string     `json:"revision"`
	Generation      Generation `json:"generation,omitempty"`
	SidecarRevision string     `json:"sidecar_revision,omitempty"`
	ProbedAt        time.Time  `json:"probed_at"`
	// EndChunks is the result of source.ChunkInspector.FindEndChunks, for gateways, which cannot decrypt a chunk manifest.
	EndChunks []string `json:"end_chunks,omitempty"`
}

// GetSidecarRevision returns the revision of the sidecars in the manifest's tracks, which is empty if there are none.
func (m *Manifest) GetSidecarRevision() string {
	if m.Origin.Revision != "" {
		return m.Origin.SidecarRevision
	}
	var encoderData struct{ SidecarPages []uint32 }
	if _ = json.Unmarshal(m.EncoderData, &encoderData); len(encoderData.SidecarPages) > 0 {
		return UnknownSidecarRevision
	}
	return ""
}

// DeriveSubtitleVersion returns the version that supplies the subtitle tracks of t once
// its sidecars have changed to sidecarRevision. Its manifest is that of t with other sidecar tracks.
func (t TitleRef) DeriveSubtitleVersion(sidecarRevision, profile string) TitleRef {
	revision := strings.Join([]string{t.Revision, t.Version.String(), sidecarRevision}, revisionSeparator)
	return NewTitleRef(t.ID, revision, profile, t.Generation.GetSeries().GetFirstGeneration())
}

// FindParentVersion reverses DeriveSubtitleVersion. It fails if t is no result of that.
func (t TitleRef) FindParentVersion(profile string) (parent TitleRef, isFound bool) {
	const maxGenerationCount = 1 << 16
	elements, first := strings.Split(t.Revision, revisionSeparator), t.Generation.GetSeries().GetFirstGeneration()
	for generation := first; len(elements) == 3 && generation-first < maxGenerationCount; generation++ {
		if parent = NewTitleRef(t.ID, elements[0], profile, generation); parent.Version.String() == elements[1] {
			return parent, true
		}
	}
	return TitleRef{}, false
}

// GetSourceRevision returns the revision of the title's file.
func (t TitleRef) GetSourceRevision() string {
	revision, _, _ := strings.Cut(t.Revision, revisionSeparator)
	return revision
}

// GetSidecarRevision returns the argument of DeriveSubtitleVersion, if t is its result.
func (t TitleRef) GetSidecarRevision() (revision string, isSubtitleVersion bool) {
	offset := strings.LastIndex(t.Revision, revisionSeparator)
	return t.Revision[offset+1:], offset >= 0
}

// GetKey returns the key of the track's segment at index. title is the version of the manifest.
func (t *TrackInfo) GetKey(title TitleVersion, index uint32) Key {
	title.Version = cmp.Or(t.Version, title.Version)
	return title.Key(t.Track, index)
}
