package sealed

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"filippo.io/age"

	"github.com/dimora/playhead/internal/source/objectstore"
)

// recipientStanzaType marks a stanza whose argument is the fingerprint of the recipient of the next stanza.
// Only manifests with several recipients have such stanzas, and those of earlier releases or other programs have none.
// The suffix keeps the rekey of earlier releases from counting it as a recipient.
const recipientStanzaType = "playhead-recipient-v1-grease"

// CheckRecipientsKept fails if the age file replaced has several recipients, and a write would drop one that is
// not among identities, such as an escrow key. If the operator has listed the recipients, it fails only
// if they seem to be those others alone, so that no identity would open the file. Any other object passes.
func (w Writer) CheckRecipientsKept(
	ctx context.Context, replaced objectstore.Object, identities []Identity, areExplicit bool,
) error {
	isRecipient := func(identity Identity) bool { return ContainsRecipient(w.Recipients, identity.Recipient) }
	if replaced.Revision == "" || areExplicit && (len(identities) == 0 || slices.ContainsFunc(identities, isRecipient)) {
		return nil
	}
	head, err := objectstore.ReadBytes(ctx, w.Store, replaced, 0, min(replaced.Size, maxHeaderBytes))
	if err != nil {
		return err
	}
	ownCount, foreignCount := countStanzas(head, identities)
	if !areExplicit && foreignCount > 0 && ownCount+foreignCount > 1 || ownCount > 0 && len(w.Recipients) <= foreignCount {
		return fmt.Errorf("%w, and also the key that --identity has, %.62s. To replace that key, "+
			"add the new key's file to --identity, or write another OUTPUT", newRecipientError(foreignCount), identities[0].Recipient)
	}
	return nil
}

// EnsureRecipients encrypts file again unless it has exactly the recipients of w. The title keeps its revision.
func (w Writer) EnsureRecipients(ctx context.Context, file ManifestFile, identities []Identity) (isRewritten bool, _ error) {
	isRemoved := func(stanza keyStanza) bool { return !w.hasRecipientID(stanza.recipientID) }
	if !slices.ContainsFunc(listKeyStanzas(file.stored, identities), isRemoved) &&
		len(w.listUnconfirmedRecipients(file.stored, identities)) == 0 {
		return false, nil
	}
	text, _, err := file.decrypt(ctx, identities)
	if err != nil {
		return false, err
	}
	return true, w.writeManifestText(ctx, file.StoredObject, text, file.newRevisionStanza())
}

func newRecipientError(foreignCount int) error {
	return fmt.Errorf("it is also encrypted to %d keys that --identity lacks: pass each with --recipient", foreignCount)
}

// mayDropRecipient reports whether the age header in head has a stanza that none of identities
// opens, and that no fingerprint attributes to a recipient of w.
func (w Writer) mayDropRecipient(head []byte, identities []Identity) bool {
	return slices.ContainsFunc(listKeyStanzas(head, identities), func(stanza keyStanza) bool {
		return !stanza.hasIdentity && !w.hasRecipientID(stanza.recipientID)
	})
}

// mayListAllRecipients reports whether w has each recipient with a fingerprint in head that
// is not among identities, and enough recipients for the stanzas without one, which may repeat those.
func (w Writer) mayListAllRecipients(head []byte, identities []Identity) bool {
	anonymousCount := 0
	for _, stanza := range listKeyStanzas(head, identities) {
		switch {
		case stanza.hasIdentity:
		case stanza.recipientID == "":
			anonymousCount++
		case !w.hasRecipientID(stanza.recipientID):
			return false
		}
	}
	return anonymousCount <= w.countForeignRecipients(identities)
}

// listUnconfirmedRecipients returns the distinct recipients of w that neither a fingerprint in the age header
// in head nor one of identities confirms.
func (w Writer) listUnconfirmedRecipients(head []byte, identities []Identity) (recipients []age.Recipient) {
	seenIDs := map[string]bool{}
	for _, stanza := range listKeyStanzas(head, identities) {
		seenIDs[stanza.recipientID] = true
	}
	for _, recipient := range w.Recipients {
		if id := computeRecipientID(recipient); !seenIDs[id] {
			recipients, seenIDs[id] = append(recipients, recipient), true
		}
	}
	return recipients
}

// updateRecipients wraps the file key of file for each unconfirmed recipient, and removes the stanzas of those identities
// that are no recipients. It keeps the payload and all other stanzas, even if their public keys are unknown.
func (w Writer) updateRecipients(ctx context.Context, file ManifestFile, identities []Identity) error {
	// age rejects a mix of post-quantum and classic recipients.
	if _, _, err := w.encrypt(nil); err != nil {
		return err
	}
	header, err := age.ExtractHeader(bytes.NewReader(file.stored))
	if err != nil {
		return err
	}
	fileKey, _, err := unwrapFileKey(file.Object.Name, header, identities)
	if err != nil {
		return err
	}
	stanzas := []*age.Stanza{file.newRevisionStanza()}
	for _, stanza := range listKeyStanzas(header, identities) {
		if !stanza.hasIdentity || w.hasRecipientID(stanza.recipientID) {
			stanzas = append(stanzas, stanza.ageStanzas...)
		}
	}
	for _, recipient := range w.listUnconfirmedRecipients(header, identities) {
		keyStanzas, err := recipient.Wrap(fileKey)
		if err != nil {
			return err
		}
		stanzas = append(append(stanzas, newRecipientStanza(recipient)), keyStanzas...)
	}
	newHeader, err := marshalAgeHeader(stanzas, fileKey)
	if err != nil {
		return err
	}
	return w.replaceObject(ctx, file.StoredObject, bytes.NewReader(slices.Concat(newHeader, file.stored[len(header):])))
}

func (w Writer) hasRecipientID(id string) bool {
	return slices.ContainsFunc(w.Recipients, func(recipient age.Recipient) bool { return computeRecipientID(recipient) == id })
}

func newRecipientStanza(recipient age.Recipient) *age.Stanza {
	return &age.Stanza{Type: recipientStanzaType, Args: []string{computeRecipientID(recipient)}}
}

// countForeignRecipients returns the number of distinct recipients of w that are not among identities.
func (w Writer) countForeignRecipients(identities []Identity) int {
	foreignRecipients := map[string]bool{}
	for _, recipient := range w.Recipients {
		foreignRecipients[fmt.Sprint(recipient)] = true
	}
	for _, identity := range identities {
		delete(foreignRecipients, fmt.Sprint(identity.Recipient))
	}
	return len(foreignRecipients)
}

// countStanzas returns the number of stanzas with the file key that one of identities opens, and of the other
// recipients. Each stanza without a fingerprint counts, although updateRecipients may have repeated its recipient.
func countStanzas(head []byte, identities []Identity) (ownCount, foreignCount int) {
	foreignIDs, anonymousCount := map[string]bool{}, 0
	for _, stanza := range listKeyStanzas(head, identities) {
		switch {
		case stanza.hasIdentity:
			ownCount++
		case stanza.recipientID == "":
			anonymousCount++
		default:
			foreignIDs[stanza.recipientID] = true
		}
	}
	return ownCount, anonymousCount + len(foreignIDs)
}

// keyStanza describes a stanza that holds the file key.
type keyStanza struct {
	// recipientID is empty if the stanza has no fingerprint and no identity opens it.
	recipientID string
	hasIdentity bool
	// ageStanzas holds the stanza, after that of its fingerprint.
	ageStanzas []*age.Stanza
}

// listKeyStanzas returns the stanzas that hold the file key, or none if head does not start with an age header.
func listKeyStanzas(head []byte, identities []Identity) (keyStanzas []keyStanza) {
	var next keyStanza
	for _, stanza := range listStanzas(head) {
		switch {
		case stanza.Type == recipientStanzaType:
			next = keyStanza{recipientID: strings.Join(stanza.Args, " "), ageStanzas: []*age.Stanza{stanza}}
		case stanza.Type != revisionStanzaType && !strings.HasSuffix(stanza.Type, "-grease"):
			for _, identity := range identities {
				if _, err := identity.secret.Unwrap([]*age.Stanza{stanza}); err == nil {
					next.recipientID, next.hasIdentity = identity.GetID(), true
					break
				}
			}
			next.ageStanzas = append(next.ageStanzas, stanza)
			keyStanzas, next = append(keyStanzas, next), keyStanza{}
		}
	}
	return keyStanzas
}
