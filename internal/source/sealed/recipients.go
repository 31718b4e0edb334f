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

func newRecipientError(foreignCount int) error {
	return fmt.Errorf("it is also encrypted to %d keys that --identity lacks: pass each with --recipient", foreignCount)
}

// checkRecipients takes the start of an age file that one of identities opens. It compares
// counts, so that another recipient can replace a lost key.
func (w Writer) checkRecipients(head []byte, identities []Identity) error {
	if _, foreignCount := countStanzas(head, identities); foreignCount > w.countForeignRecipients(identities) {
		return fmt.Errorf("%w. A key that an earlier rekey added again counts twice, unless --identity has it too",
			newRecipientError(foreignCount))
	}
	return nil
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

// addRecipients wraps the file key of file, which identity opens, for each of added. It keeps the payload
// and the existing stanzas, so no recipient is dropped, even if its public key is unknown.
func (w Writer) addRecipients(ctx context.Context, file ManifestFile, identity Identity, added []age.Recipient) error {
	// age rejects a mix of post-quantum and classic recipients.
	if _, _, err := w.encrypt(nil); err != nil {
		return err
	}
	header, err := age.ExtractHeader(bytes.NewReader(file.stored))
	if err != nil {
		return err
	}
	fileKey, _, err := unwrapFileKey(file.Object.Name, header, []Identity{identity})
	if err != nil {
		return err
	}
	stanzas := slices.DeleteFunc(listStanzas(header), func(stanza *age.Stanza) bool { return stanza.Type == revisionStanzaType })
	for _, recipient := range added {
		keyStanzas, err := recipient.Wrap(fileKey)
		if err != nil {
			return err
		}
		stanzas = append(append(stanzas, newRecipientStanza(recipient)), keyStanzas...)
	}
	newHeader, err := marshalAgeHeader(slices.Insert(stanzas, 0, file.newRevisionStanza()), fileKey)
	if err != nil {
		return err
	}
	return w.replaceObject(ctx, file.StoredObject, bytes.NewReader(slices.Concat(newHeader, file.stored[len(header):])))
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
// recipients. Each stanza without a fingerprint counts, although addRecipients may have repeated its recipient.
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
}

// listKeyStanzas returns the stanzas that hold the file key, or none if head does not start with an age header.
func listKeyStanzas(head []byte, identities []Identity) (keyStanzas []keyStanza) {
	var next keyStanza
	for _, stanza := range listStanzas(head) {
		switch {
		case stanza.Type == recipientStanzaType:
			next.recipientID = strings.Join(stanza.Args, " ")
		case stanza.Type != revisionStanzaType && !strings.HasSuffix(stanza.Type, "-grease"):
			for _, identity := range identities {
				if _, err := identity.secret.Unwrap([]*age.Stanza{stanza}); err == nil {
					next = keyStanza{recipientID: identity.GetID(), hasIdentity: true}
					break
				}
			}
			keyStanzas, next = append(keyStanzas, next), keyStanza{}
		}
	}
	return keyStanzas
}
