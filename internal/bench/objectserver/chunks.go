package objectserver

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// WriteChunks writes input to directory as AES-256-GCM chunks part-00000, part-00001 and so on. The key is all zeros and
// each nonce follows from its plaintext, so that every machine builds the same archive. They protect nothing.
func WriteChunks(input io.Reader, directory string, chunkBytes int) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	block, _ := aes.NewCipher(make([]byte, 32))
	aead, _ := cipher.NewGCM(block)
	buffer := make([]byte, aead.NonceSize()+chunkBytes+aead.Overhead())
	nonce, plaintext := buffer[:aead.NonceSize()], buffer[aead.NonceSize():][:chunkBytes]
	for index := 0; ; index++ {
		size, err := io.ReadFull(input, plaintext)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		digest := sha256.Sum256(plaintext[:size])
		copy(nonce, digest[:])
		path := filepath.Join(directory, fmt.Sprintf("part-%05d", index))
		if err := os.WriteFile(path, aead.Seal(nonce, nonce, plaintext[:size], nil), 0o644); err != nil {
			return err
		}
	}
}
