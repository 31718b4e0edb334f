package sealed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"slices"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/source/objectstore"
)

// Rekeyer moves all manifests in a store to a new key. It reads and writes no chunk.
type Rekeyer struct {
	// Writer has the recipient of Current.
	Writer Writer
	// Current is the new key, and Retired holds those that must no longer open anything.
	Current Identity
	Retired []Identity
	// Parallelism is the number of files in progress, at least 1.
	Parallelism int
	// OnFile is called concurrently for each manifest, each other age file and each directory that cannot be listed.
	OnFile func(name string, isRewritten bool, err error)
}

// ErrNeedsReseal means that an age file outside all chunk directories opens only with a retired key.
var ErrNeedsReseal = errors.New("it is not a manifest, and only an old key opens it")

// Run visits the whole store. A file that fails does not stop it.
func (r Rekeyer) Run(ctx context.Context) error {
	var files errgroup.Group
	files.SetLimit(r.Parallelism)
	err := objectstore.Walk(ctx, r.Parallelism, func(directory string) (subdirectories []string) {
		isChunkDirectory := map[string]bool{}
		for entry, err := range r.Writer.Store.ListDirectory(ctx, directory, objectstore.Entry{}) {
			switch name := path.Join(directory, entry.Name); {
			case ctx.Err() != nil:
				return nil
			case err != nil:
				r.OnFile(directory+"/", false, err)
				return nil
			case entry.IsHidden():
			case entry.IsDirectory():
				subdirectories = append(subdirectories, name)
			case IsEncryptedName(name):
				isChunkDirectory[getChunkDirectory(name)] = IsManifestName(name)
				files.Go(func() error {
					if isRewritten, err := r.rekeyFile(ctx, name); ctx.Err() == nil {
						r.OnFile(name, isRewritten, err)
					}
					return ctx.Err()
				})
			}
		}
		return slices.DeleteFunc(subdirectories, func(name string) bool { return isChunkDirectory[name] })
	})
	return cmp.Or(files.Wait(), err)
}

func (r Rekeyer) rekeyFile(ctx context.Context, name string) (isRewritten bool, _ error) {
	if !IsManifestName(name) {
		return false, r.checkAgeFile(ctx, name)
	}
	file, err := ReadManifestFile(ctx, r.Writer.Store, name)
	if err != nil {
		return false, err
	}
	text, identity, err := file.decrypt(ctx, append(slices.Clip(r.Retired), r.Current))
	if err != nil || identity.GetID() == r.Current.GetID() {
		return false, err
	}
	if err := cmp.Or(r.checkRecipients(file), CheckTitleRevision(ctx, r.Writer.Store, file.Object)); err != nil {
		return false, err
	}
	stanza := &age.Stanza{Type: revisionStanzaType, Args: []string{url.QueryEscape(file.Object.Revision)}}
	return true, r.Writer.writeManifestText(ctx, name, text, stanza)
}

// recipientStanzaPattern matches the stanza types of age and its plugins. Its group matches those that hold no key.
var recipientStanzaPattern = regexp.MustCompile(`\n-> (` + revisionStanzaType + `|\S*-grease)?`)

// checkRecipients fails if a rewrite would drop a recipient that is not retired. Stanzas do not name their recipients.
func (r Rekeyer) checkRecipients(file ManifestFile) error {
	header, err := age.ExtractHeader(bytes.NewReader(file.stored))
	otherCount := 0
	for _, match := range recipientStanzaPattern.FindAllSubmatch(header, -1) {
		if len(match[1]) == 0 {
			otherCount++
		}
	}
	for _, identity := range append([]Identity{r.Current}, r.Retired...) {
		if _, err := age.DecryptHeader(header, identity.secret); err == nil {
			otherCount--
		}
	}
	if otherCount >= len(r.Writer.Recipients) {
		return fmt.Errorf("it is also encrypted to %d keys that --identity lacks: pass each with --recipient", otherCount)
	}
	return err
}

func (r Rekeyer) checkAgeFile(ctx context.Context, name string) error {
	object, head, err := r.Writer.Store.ReadHead(ctx, name, maxHeaderBytes)
	if err != nil {
		return err
	}
	identities := append([]Identity{r.Current}, r.Retired...)
	file, err := openAgeHeader(ctx, objectstore.HeadReader{Head: head}, object, identities, maxHeaderBytes)
	if err == nil && file.Identity.GetID() != r.Current.GetID() {
		return ErrNeedsReseal
	}
	return err
}
