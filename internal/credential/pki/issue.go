package pki

import (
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
	"time"

	"github.com/dimora/playhead/internal/filereplace"
)

const (
	authorityLifetime = 20 * 365 * 24 * time.Hour
	// backdating keeps a new certificate valid on a node whose clock is behind.
	backdating = 24 * time.Hour
)

// Issue writes a new key and certificate to the subdirectory name of
// authorityDirectory, replacing earlier ones. It creates the authority on first use.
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
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, DNSNames: []string{memberName}, NotAfter: time.Now().Add(lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	certificatePath, keyPath := filepath.Join(nodeDirectory, nodeCertificateFile), filepath.Join(nodeDirectory, nodeKeyFile)
	if err := writeKeyPair(certificatePath, keyPath, template, &authority); err != nil {
		return err
	}
	return writeCertificates(filepath.Join(nodeDirectory, authorityCertificateFile), authority.Certificate...)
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
	return writeCertificates(certificatePath, certificate)
}

func writeCertificates(path string, certificates ...[]byte) error {
	var text []byte
	for _, certificate := range certificates {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	}
	return filereplace.Write(path, text, 0o644)
}
