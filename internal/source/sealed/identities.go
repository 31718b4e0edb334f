// Package sealed reads and writes encrypted titles: single age files, and titles
// of independently sealed chunks with a manifest. docs/sources.md specifies both.
package sealed

import (
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"filippo.io/age"

	"github.com/dimora/playhead/internal/credential/keyfile"
	"github.com/dimora/playhead/internal/problem"
)

// Identity is an age secret key.
type Identity struct {
	secret        age.Identity
	messageCipher cipher.AEAD
	// Recipient is the public key.
	Recipient age.Recipient
}

// GetID returns a public fingerprint of the identity.
func (i Identity) GetID() string { return computeRecipientID(i.Recipient) }

func computeRecipientID(recipient age.Recipient) string {
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, recipient)))
}

// ContainsRecipient reports whether one of recipients has the public key of recipient.
func ContainsRecipient(recipients []age.Recipient, recipient age.Recipient) bool {
	return slices.ContainsFunc(recipients, func(other age.Recipient) bool { return fmt.Sprint(other) == fmt.Sprint(recipient) })
}

// GenerateIdentity returns a new secret key and its public key. age 1.2 and
// older cannot use a post-quantum key.
func GenerateIdentity(isPostQuantum bool) (secretKey, publicKey string, err error) {
	var generated fmt.Stringer
	if isPostQuantum {
		generated, err = age.GenerateHybridIdentity()
	} else {
		generated, err = age.GenerateX25519Identity() //nolint:staticcheck // Every age implementation accepts X25519.
	}
	if err != nil {
		return "", "", err
	}
	identity, err := ParseIdentity(generated.String())
	return generated.String(), fmt.Sprint(identity.Recipient), err
}

// LoadIdentities reads identity files in the format of age-keygen.
func LoadIdentities(paths []string) ([]Identity, error) {
	var identities []Identity
	for _, path := range paths {
		parsed, err := keyfile.Parse(path, ParseIdentity)
		if err != nil {
			return nil, err
		}
		identities = append(identities, parsed...)
	}
	return identities, nil
}

// ParseIdentity parses an age secret key.
func ParseIdentity(line string) (Identity, error) {
	if identity, err := age.ParseX25519Identity(line); err == nil {
		return Identity{secret: identity, Recipient: identity.Recipient(), messageCipher: newMessageCipher(identity)}, nil
	}
	if identity, err := age.ParseHybridIdentity(line); err == nil {
		return Identity{secret: identity, Recipient: identity.Recipient(), messageCipher: newMessageCipher(identity)}, nil
	}
	return Identity{}, errors.New("expected an age identity: AGE-SECRET-KEY-1... with a valid checksum")
}

// ParseRecipient parses an age public key. The error does not quote text, which may be a secret key by mistake.
func ParseRecipient(text string) (age.Recipient, error) {
	text = strings.TrimSpace(text)
	if recipient, err := age.ParseX25519Recipient(text); err == nil { //nolint:staticcheck // Existing archives use X25519.
		return recipient, nil
	}
	if recipient, err := age.ParseHybridRecipient(text); err == nil {
		return recipient, nil
	}
	return nil, errors.New("expected an age public key: age1... with a valid checksum")
}

// unwrapFileKey returns the file key in the age header of the object name, and the identity that unwrapped it.
func unwrapFileKey(name string, header []byte, identities []Identity) ([]byte, Identity, error) {
	for _, identity := range identities {
		fileKey, err := age.DecryptHeader(header, identity.secret)
		if err == nil {
			return fileKey, identity, nil
		}
		if !errors.Is(err, age.ErrIncorrectIdentity) {
			return nil, Identity{}, problem.Errorf(problem.SourceDamaged, "the age header of %q is damaged: %w", name, err)
		}
	}
	return nil, Identity{}, problem.Errorf(problem.WrongKey,
		"wrong key: %q is not encrypted to any of the %d keys given with --identity", name, len(identities))
}
