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
// counts, because stanzas do not name their recipients.
func (w Writer) checkRecipients(head []byte, identities []Identity) error {
	if _, foreignCount := countStanzas(head, identities); foreignCount > w.countForeignRecipients(identities) {
		return newRecipientError(foreignCount)
	}
	return nil
}

// addsRecipient reports whether w has a recipient that the age file that starts with head is known to lack.
func (w Writer) addsRecipient(head []byte, identities []Identity) bool {
	isAdded := func(identity Identity) bool {
		ownCount, _ := countStanzas(head, []Identity{identity})
		return ownCount == 0 && ContainsRecipient(w.Recipients, identity.Recipient)
	}
	_, foreignCount := countStanzas(head, identities)
	return w.countForeignRecipients(identities) > foreignCount || slices.ContainsFunc(identities, isAdded)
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

// countStanzas returns the number of stanzas with the file key that one of identities opens, and of the others.
func countStanzas(head []byte, identities []Identity) (ownCount, foreignCount int) {
	stanzas := listKeyStanzas(head)
	for _, stanza := range stanzas {
		opensStanza := func(identity Identity) bool {
			_, err := identity.secret.Unwrap([]*age.Stanza{stanza})
			return err == nil
		}
		if slices.ContainsFunc(identities, opensStanza) {
			ownCount++
		}
	}
	return ownCount, len(stanzas) - ownCount
}

// listKeyStanzas returns the stanzas that hold the file key, or none if head does not start with an age header.
func listKeyStanzas(head []byte) []*age.Stanza {
	var recorder stanzaRecorder
	_, _ = age.Decrypt(bytes.NewReader(head), &recorder)
	return slices.DeleteFunc(recorder.stanzas, func(stanza *age.Stanza) bool {
		return stanza.Type == revisionStanzaType || strings.HasSuffix(stanza.Type, "-grease")
	})
}

// stanzaRecorder is an age.Identity that opens nothing.
type stanzaRecorder struct{ stanzas []*age.Stanza }

func (r *stanzaRecorder) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	r.stanzas = stanzas
	return nil, age.ErrIncorrectIdentity
}
