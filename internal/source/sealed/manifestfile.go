package sealed

import (
	"context"
	"net/url"
	"regexp"

	"filippo.io/age"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/objectstore"
)

const (
	// revisionStanzaType marks the stanza of an age header that holds the revision that a manifest had before it
	// was encrypted again. Other programs ignore that stanza, and drop it when they write an edited manifest.
	revisionStanzaType = "playhead-revision-v1"
	// revisionHeadBytes holds that stanza, which is the first of the header.
	revisionHeadBytes = 1 << 10
	// maxStoredManifestBytes is the size of the age file of the largest manifest.
	maxStoredManifestBytes = maxHeaderBytes + MaxManifestBytes + MaxManifestBytes/AgeUnitBytes*tagBytes
)

var revisionStanzaPattern = regexp.MustCompile(`^age-encryption\.org/v1\n-> ` + revisionStanzaType + ` (\S+)\n`)

// StatTitle is store.Stat, but the revision of a manifest stays the same when a Rekeyer rewrites it. It needs no key.
func StatTitle(ctx context.Context, store objectstore.Store, name string) (objectstore.Object, error) {
	if !IsManifestName(name) {
		return store.Stat(ctx, name)
	}
	file, err := readManifestHead(ctx, store, name, revisionHeadBytes)
	return file.Object, err
}

// CheckTitleRevision is objectstore.StatRevision for a revision of StatTitle.
func CheckTitleRevision(ctx context.Context, store objectstore.Store, expected objectstore.Object) error {
	current, err := StatTitle(ctx, store, expected.Name)
	return objectstore.CheckRevision(expected, current, err)
}

// ManifestFile is the encrypted manifest of a chunked title, in memory.
type ManifestFile struct {
	// Object has the revision of StatTitle.
	Object objectstore.Object
	// StoredObject has the revision of the store, which a Rekeyer changes.
	StoredObject objectstore.Object
	stored       []byte
}

// ReadManifestFile reads a manifest in one round trip.
func ReadManifestFile(ctx context.Context, store objectstore.Store, name string) (ManifestFile, error) {
	return readManifestHead(ctx, store, name, maxStoredManifestBytes)
}

func readManifestHead(ctx context.Context, store objectstore.Store, name string, maxBytes int64) (ManifestFile, error) {
	object, stored, err := store.ReadHead(ctx, name, maxBytes)
	file := ManifestFile{Object: object, StoredObject: object, stored: stored}
	if match := revisionStanzaPattern.FindSubmatch(stored[:min(len(stored), revisionHeadBytes)]); match != nil {
		if revision, err := url.QueryUnescape(string(match[1])); err == nil {
			file.Object.Revision = revision
		}
	}
	return file, err
}

func (f ManifestFile) newRevisionStanza() *age.Stanza {
	return &age.Stanza{Type: revisionStanzaType, Args: []string{url.QueryEscape(f.Object.Revision)}}
}

// decrypt returns the JSON text of the manifest, and the identity that opened it.
func (f ManifestFile) decrypt(ctx context.Context, identities []Identity) ([]byte, Identity, error) {
	if int64(len(f.stored)) != f.Object.Size {
		return nil, Identity{}, problem.Errorf(problem.SourceDamaged,
			"manifest %q has %d bytes, expected at most %d", f.Object.Name, f.Object.Size, maxStoredManifestBytes)
	}
	file, err := OpenAgeFile(ctx, objectstore.HeadReader{Head: f.stored}, f.Object, identities)
	if err != nil {
		return nil, Identity{}, err
	}
	text, err := file.LoadBlocks(ctx, source.Range{End: file.Size()})
	return text, file.Identity, err
}
