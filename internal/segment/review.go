package segment

// ProbeRevision rises with each release whose probe adds to manifests or corrects them. A title with an older
// manifest gets a review: a second probe, which either supersedes the version or is published at this index of TrackManifest.
const ProbeRevision = 3

// maxPagesPerProbe separates the index pages of the probes of one version.
const maxPagesPerProbe = 1 << 20

// GetReviewKey returns the key of the manifest that replaces an outdated one.
func (t TitleVersion) GetReviewKey() Key { return t.Key(TrackManifest, ProbeRevision) }

// GetIndexPageKey returns the key of one of the index pages that were published with the manifest of title.
func (m *Manifest) GetIndexPageKey(title TitleVersion, page uint32) Key {
	return title.Key(TrackSourceIndex, m.ReviewIndex*maxPagesPerProbe+page)
}

// IsOutdated reports whether the manifest needs a review.
func (m *Manifest) IsOutdated() bool { return m.RevisionLag > 0 }

// GetProbeRevision returns the ProbeRevision of the release that wrote the manifest.
func (m *Manifest) GetProbeRevision() int { return ProbeRevision - m.RevisionLag }
