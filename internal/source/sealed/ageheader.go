package sealed

import (
	"bytes"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strings"

	"filippo.io/age"
)

const stanzaColumnCount = 64

// listStanzas returns no stanzas if head does not start with an age header.
func listStanzas(head []byte) []*age.Stanza {
	var recorder stanzaRecorder
	_, _ = age.Decrypt(bytes.NewReader(head), &recorder)
	return recorder.stanzas
}

// stanzaRecorder is an age.Identity that opens nothing.
type stanzaRecorder struct{ stanzas []*age.Stanza }

func (r *stanzaRecorder) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	r.stanzas = stanzas
	return nil, age.ErrIncorrectIdentity
}

// marshalAgeHeader encodes stanzas and their MAC. The age package can only write a header for a new file key.
func marshalAgeHeader(stanzas []*age.Stanza, fileKey []byte) ([]byte, error) {
	header := []byte("age-encryption.org/v1\n")
	for _, stanza := range stanzas {
		header = fmt.Appendf(header, "-> %s\n", strings.Join(append([]string{stanza.Type}, stanza.Args...), " "))
		body := base64.RawStdEncoding.EncodeToString(stanza.Body)
		for ; len(body) >= stanzaColumnCount; body = body[stanzaColumnCount:] {
			header = fmt.Appendln(header, body[:stanzaColumnCount])
		}
		header = fmt.Appendln(header, body)
	}
	header = append(header, "---"...)
	macKey, err := hkdf.Key(sha256.New, fileKey, nil, "header", sha256.Size)
	if err != nil {
		return nil, err
	}
	mac := hmac.New(sha256.New, macKey)
	mac.Write(header)
	return fmt.Appendf(header, " %s\n", base64.RawStdEncoding.EncodeToString(mac.Sum(nil))), nil
}
