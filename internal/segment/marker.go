package segment

import "errors"

// Metadata tracks that record how a version relates to its source. The values are part of the store's key format.
const (
	// TrackSuperseded has an object at index 0 once the next generation has replaced the
	// version. Its ready segments stay, and its missing ones are never encoded.
	TrackSuperseded Track = 0x010
	// TrackSourceCopies holds the records of package provenance.
	TrackSourceCopies Track = 0x011
	// TrackDeletions gains an object whenever the title is deleted from the source, and whenever it returns.
	TrackDeletions Track = 0x012
	// TrackReplacements gains an object whenever the source changes to another version, and whenever it changes back.
	TrackReplacements Track = 0x013
	// TrackSidecarRevisions gains an object, which is the new sidecar revision, whenever the version's sidecars change.
	TrackSidecarRevisions Track = 0x014
	// TrackEncryptions gains an object whenever another version of the title is an encrypted file, and whenever that ends.
	TrackEncryptions Track = 0x015
	// TrackMounts gains an object, which lists the mounts on the title's path, whenever a gateway finds it on others.
	TrackMounts Track = 0x018
)

// FullProbeCause is the object in TrackSuperseded of a version whose sampled probe has missed something in the source.
const FullProbeCause = "needs a full probe"

// ErrSuperseded means that new segments would not match the stored ones of a version.
// A worker whose task fails with it publishes TrackSuperseded.
var ErrSuperseded = errors.New("the title needs a new version")
