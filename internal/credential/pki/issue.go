package pki

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/filereplace"
)

const (
	authorityLifetime = 20 * 365 * 24 * time.Hour
	// backdating keeps a new certificate valid on a node whose clock is behind.
	backdating = 24 * time.Hour
	// copiedComment precedes a further authority in a node's ca.crt, which a renewal drops once the authority's ca.crt lacks it.
	copiedComment = "# Copied from ../ca.crt\n"
)

// Issue writes a new key and certificate to the subdirectory name of
// authorityDirectory, replacing earlier ones. It creates the authority on first use.
// It keeps the result of ListAddedAuthorities in the node's ca.crt.
func Issue(ctx context.Context, authorityDirectory, name string, lifetime time.Duration) error {
	if !filepath.IsLocal(name) || filepath.Base(name) != name || name == "." {
		return fmt.Errorf("node name %q is not a directory name", name)
	}
	nodeDirectory := filepath.Join(authorityDirectory, name)
	if err := os.MkdirAll(nodeDirectory, 0o700); err != nil {
		return err
	}
	directory, err := os.OpenRoot(authorityDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	unlock, err := filereplace.LockDirectory(ctx, directory)
	if err != nil {
		return err
	}
	defer unlock()
	authority, err := loadOrCreateAuthority(authorityDirectory)
	if err != nil {
		return fmt.Errorf("certificate authority in %s: %w", authorityDirectory, err)
	}
	added, err := ListAddedAuthorities(authorityDirectory, name)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, DNSNames: []string{MemberName}, NotAfter: time.Now().Add(lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	certificatePath, keyPath := filepath.Join(nodeDirectory, nodeCertificateFile), filepath.Join(nodeDirectory, nodeKeyFile)
	if err := writeKeyPair(certificatePath, keyPath, template, &authority); err != nil {
		return err
	}
	text := encodeCertificate(authority.Certificate[0])
	for _, certificate := range authority.Certificate[1:] {
		text = slices.Concat(text, []byte(copiedComment), encodeCertificate(certificate))
	}
	return filereplace.Write(filepath.Join(nodeDirectory, authorityCertificateFile), append(text, slices.Concat(added...)...), 0o644)
}

// ListAddedAuthorities returns the PEM certificates that an operator has added to the ca.crt of the subdirectory name.
// It returns none if that file lacks the current authority, which has then replaced them.
func ListAddedAuthorities(authorityDirectory, name string) ([][]byte, error) {
	nodeText, nodeErr := os.ReadFile(filepath.Join(authorityDirectory, name, authorityCertificateFile))
	if errors.Is(nodeErr, fs.ErrNotExist) {
		return nil, nil
	}
	authorityText, err := os.ReadFile(filepath.Join(authorityDirectory, authorityCertificateFile))
	trusted, current := splitCertificates(nodeText), splitCertificates(authorityText)
	if err = cmp.Or(nodeErr, err); err != nil || len(current) == 0 || !bytes.Contains(slices.Concat(trusted...), current[0]) {
		return nil, err
	}
	return slices.DeleteFunc(trusted, func(certificate []byte) bool {
		return bytes.Contains(slices.Concat(current...), certificate) ||
			bytes.Contains(nodeText, append([]byte(copiedComment), certificate...))
	}), nil
}

// splitCertificates returns the result of encodeCertificate for each certificate in text.
func splitCertificates(text []byte) (certificates [][]byte) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			certificates = append(certificates, encodeCertificate(block.Bytes))
		}
	}
	return certificates
}

func loadOrCreateAuthority(directory string) (tls.Certificate, error) {
	certificatePath, keyPath := filepath.Join(directory, authorityCertificateFile), filepath.Join(directory, authorityKeyFile)
	if _, err := os.Lstat(certificatePath); errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Lstat(keyPath); !errors.Is(err, fs.ErrNotExist) {
			return tls.Certificate{}, cmp.Or(err, fmt.Errorf("%s is missing: restore it, or move %s away to create a new authority",
				authorityCertificateFile, authorityKeyFile))
		}
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: "playhead cluster"}, NotAfter: time.Now().Add(authorityLifetime),
			KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
		}
		if err := writeKeyPair(certificatePath, keyPath, template, nil); err != nil {
			if _, statErr := os.Lstat(certificatePath); errors.Is(statErr, fs.ErrNotExist) {
				_ = os.Remove(keyPath) // It has signed nothing, and would make the next run fail.
			}
			return tls.Certificate{}, err
		}
	}
	return tls.LoadX509KeyPair(certificatePath, keyPath)
}

// writeKeyPair generates a key and its certificate, which is self-signed if issuer is nil.
func writeKeyPair(certificatePath, keyPath string, template *x509.Certificate, issuer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := filereplace.Write(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600); err != nil {
		return err
	}
	return filereplace.Write(certificatePath, encodeCertificate(certificate), 0o644)
}

func encodeCertificate(certificate []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
}
