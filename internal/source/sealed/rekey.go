package sealed

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"filippo.io/age"

	"github.com/dimora/playhead/internal/source/objectstore"
)

// maxRekeyAttempts bounds the reads of a manifest that other processes keep replacing.
const maxRekeyAttempts = 3

// Rekeyer moves all manifests of an archive to a new key, and checks that no other file needs an old one.
// It reads and writes no chunk.
type Rekeyer struct {
	Source objectstore.Store
	// Manifests is the separate store of manifests, or nil if there is none.
	Manifests objectstore.Store
	// SuspectsOtherManifests fails a directory that seems to hold chunks, and has no manifest in either store.
	SuspectsOtherManifests bool
	// IsListedName reports whether nodes can list a file as a title. It is needed for chunks outside their chunk directory.
	IsListedName func(name string) bool
	// ExcludedPatterns is that of objectstore.NewTraversal.
	ExcludedPatterns []string
	// Recipients has that of Current.
	Recipients []age.Recipient
	// DropsOtherRecipients removes all others from each manifest. Otherwise only OtherIdentities are removed.
	DropsOtherRecipients bool
	// Current is the new key. OtherIdentities must no longer open anything, unless they are among Recipients.
	Current         Identity
	OtherIdentities []Identity
	// Parallelism is the number of files in progress, at least 1.
	Parallelism int
	// OnFile is called concurrently for each manifest, each other age file, and each path that cannot be inspected.
	OnFile func(name string, isRewritten bool, err error)
}

// ErrNeedsReseal means that an age file that no manifest lists opens only with a retired key.
var ErrNeedsReseal = errors.New("it is not a manifest, and only an old key opens it")

// listIdentities returns the retired identities first, so that a manifest is opened by one of them if possible.
func (r Rekeyer) listIdentities() (identities []Identity) {
	for _, identity := range append([]Identity{r.Current}, r.OtherIdentities...) {
		if ContainsRecipient(r.Recipients, identity.Recipient) {
			identities = append(identities, identity)
		} else {
			identities = slices.Insert(identities, 0, identity)
		}
	}
	return identities
}

// rekeyManifest returns the JSON text of the manifest if it could be decrypted, also with an error.
func (r Rekeyer) rekeyManifest(
	ctx context.Context, store objectstore.Store, name string,
) (text []byte, isRewritten bool, _ error) {
	writer, identities := Writer{Store: store, Recipients: r.Recipients}, r.listIdentities()
	for attemptCount := 1; ; attemptCount++ {
		file, err := ReadManifestFile(ctx, store, name)
		if err != nil {
			return nil, false, err
		}
		text, identity, err := file.decrypt(ctx, identities)
		if err != nil {
			return text, false, err
		}
		isCurrent, hasOthers := identity.GetID() == r.Current.GetID(), writer.mayDropRecipient(file.stored, identities)
		switch {
		case hasOthers && r.DropsOtherRecipients, !hasOthers && !isCurrent:
			err = writer.writeManifestText(ctx, file.StoredObject, text, file.newRevisionStanza())
		case !isCurrent && !writer.mayListAllRecipients(file.stored, identities):
			_, foreignCount := countStanzas(file.stored, identities)
			err = fmt.Errorf("%w, or remove the others with --drop-other-recipients", newRecipientError(foreignCount))
		case isCurrent && len(writer.listUnconfirmedRecipients(file.stored, identities)) == 0:
			return text, false, nil
		default:
			err = writer.updateRecipients(ctx, file, identities)
		}
		if !errors.Is(err, objectstore.ErrChanged) || attemptCount == maxRekeyAttempts {
			return text, err == nil, err
		}
	}
}

// checkAgeFile fails with ErrNotEncrypted for any other file, and then reports whether that starts like an AES chunk.
func (r Rekeyer) checkAgeFile(ctx context.Context, name string) (isCiphertext bool, _ error) {
	object, head, err := r.Source.ReadHead(ctx, name, HeadBytes)
	if err != nil {
		return false, err
	}
	identities := append([]Identity{r.Current}, r.OtherIdentities...)
	file, err := openAgeHeader(ctx, objectstore.HeadReader{Head: head, Rest: r.Source}, object, identities, HeadBytes)
	if err == nil && file.Identity.GetID() != r.Current.GetID() {
		return false, ErrNeedsReseal
	}
	return errors.Is(err, ErrNotEncrypted) && len(head) >= keySampleBytes && areRandomBytes(head[:keySampleBytes]) &&
		http.DetectContentType(head) == "application/octet-stream", err
}
