package segment

import "encoding/json"

// A version has its first manifest at index 0 of TrackManifest. A later one has the same output and its own index pages,
// and the one with the highest index is in effect. Indexes 1 to 3 hold those of the releases up to c36299b.
const (
	// ProbeRevision rises by 2 with each release whose probe can yield other output. A version with an earlier
	// manifest needs an upgrade: a new probe, which either supersedes it or is published at this index.
	ProbeRevision = 4
	// IndexedManifestIndex is that of the manifest of the first index pass. Those of later passes follow: see GetManifestKey.
	IndexedManifestIndex = ProbeRevision + 1
	// firstComparableRevision is the first whose manifests determine the output that was stored under them.
	firstComparableRevision = 3
)

// TrackLaterManifests holds, from index 0 on, the manifests whose Index exceeds IndexedManifestIndex.
// The value is part of the store's key format.
const TrackLaterManifests Track = 0x025

// GetManifestKey returns the key of the version's manifest at index.
func (t TitleVersion) GetManifestKey(index uint32) Key {
	if index > IndexedManifestIndex {
		return t.Key(TrackLaterManifests, index-IndexedManifestIndex-1)
	}
	return t.Key(TrackManifest, index)
}

// maxPagesPerProbe separates the index pages of the probes of one version.
const maxPagesPerProbe = 1 << 20

// FirstBundleIndex is the lowest element of Manifest.PageBundles.
const FirstBundleIndex = 1 << 31

// GetIndexPageKey returns the key of the object that holds one of the index pages of the manifest of title.
func (m *Manifest) GetIndexPageKey(title TitleVersion, page uint32) Key {
	if int(page) < len(m.PageBundles) {
		return title.Key(TrackSourceIndex, m.PageBundles[page])
	}
	return title.Key(TrackSourceIndex, m.Index*maxPagesPerProbe+page)
}

// IsIndexed reports whether the manifest is that of an index pass.
func (m *Manifest) IsIndexed() bool { return m.Index >= IndexedManifestIndex }

// IsComplete reports whether the probe has read every readable packet, as an index pass does, and a current probe of a
// small source. It parses EncoderData, unless IsIndexed.
func (m *Manifest) IsComplete() bool {
	if m.IsIndexed() {
		return true
	}
	var encoderData struct{ IsComplete bool }
	return !m.IsOutdated() && json.Unmarshal(m.EncoderData, &encoderData) == nil && encoderData.IsComplete
}

// HasUnreadRanges reports whether the probe has met a missing or damaged chunk. It parses EncoderData.
func (m *Manifest) HasUnreadRanges() bool {
	var encoderData struct{ UnreadRanges []json.RawMessage }
	return json.Unmarshal(m.EncoderData, &encoderData) == nil && len(encoderData.UnreadRanges) > 0
}

// IsOutdated reports whether the manifest needs an upgrade before a segment is published under it.
func (m *Manifest) IsOutdated() bool { return m.RevisionLag > 0 }

// IsObsolete reports whether the version was first probed before firstComparableRevision, so that no upgrade keeps it.
func (m *Manifest) IsObsolete() bool {
	return ProbeRevision-m.RevisionLag < firstComparableRevision || 0 < m.Index && m.Index <= firstComparableRevision
}
