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

// CheckRecipientsKept fails if the age file replaced has several recipients, and a write would
// drop one that is not among identities, such as an escrow key. Any other object passes.
func (w Writer) CheckRecipientsKept(ctx context.Context, replaced objectstore.Object, identities []Identity) error {
	if replaced.Revision == "" {
		return nil
	}
	head, err := objectstore.ReadBytes(ctx, w.Store, replaced, 0, min(replaced.Size, maxHeaderBytes))
	if err != nil {
		return err
	}
	return w.checkRecipients(head, identities)
}

// checkRecipients takes the start of an age file. It compares counts, because stanzas do not name their recipients.
func (w Writer) checkRecipients(head []byte, identities []Identity) error {
	stanzas := listKeyStanzas(head)
	if len(stanzas) < 2 {
		return nil
	}
	foreignStanzas := slices.DeleteFunc(stanzas, func(stanza *age.Stanza) bool {
		return slices.ContainsFunc(identities, func(identity Identity) bool {
			_, err := identity.secret.Unwrap([]*age.Stanza{stanza})
			return err == nil
		})
	})
	foreignRecipients := map[string]bool{}
	for _, recipient := range w.Recipients {
		foreignRecipients[fmt.Sprint(recipient)] = true
	}
	for _, identity := range identities {
		delete(foreignRecipients, fmt.Sprint(identity.Recipient))
	}
	if len(foreignStanzas) > len(foreignRecipients) {
		return fmt.Errorf("it is also encrypted to %d keys that --identity lacks: pass each with --recipient", len(foreignStanzas))
	}
	return nil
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
