package chaos

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"os"
	"slices"
)

const (
	// gcmBitrateKbps gives each of gcmChunkCount chunks over 2 MiB, so that workers divide its authentication.
	gcmBitrateKbps = 200
	gcmChunkCount  = 2
	gcmKeyBytes    = 32
)

func (c Config) getChunkPath(titleNumber, chunkIndex int) string {
	return c.getSourcePath(fmt.Sprint(titleNumber, "/part-", chunkIndex))
}

func (c Config) getGCMKeyPath(titleNumber int) string {
	return c.getKeyPath(fmt.Sprint("gcm-", titleNumber%len(mediaFormats)))
}

// writeGCMTitle encrypts the file at plainPath as AES-256-GCM chunks with a new key.
func (c Config) writeGCMTitle(ctx context.Context, titleNumber int, plainPath string) error {
	plaintext, err := os.ReadFile(plainPath)
	if err != nil {
		return err
	}
	// These calls cannot fail for a key of gcmKeyBytes.
	key := make([]byte, gcmKeyBytes)
	_, _ = rand.Read(key)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	if err := os.WriteFile(c.getGCMKeyPath(titleNumber), hex.AppendEncode(nil, key), 0o600); err != nil {
		return err
	}
	chunks := slices.Collect(slices.Chunk(plaintext, len(plaintext)/gcmChunkCount+1))
	return c.createGCMTitle(ctx, titleNumber, func(chunkIndex int, path string) error {
		return os.WriteFile(path, aead.Seal(nil, nil, chunks[chunkIndex], nil), 0o600)
	})
}

// linkGCMTitle gives the chunks of an existing title new names, so that no worker has cached their digests.
func (c Config) linkGCMTitle(ctx context.Context, titleNumber int) error {
	return c.createGCMTitle(ctx, titleNumber, func(chunkIndex int, path string) error {
		return os.Link(c.getChunkPath(titleNumber%len(mediaFormats), chunkIndex), path)
	})
}

func (c Config) createGCMTitle(ctx context.Context, titleNumber int, createChunk func(chunkIndex int, path string) error) error {
	err := os.Mkdir(c.getSourcePath(fmt.Sprint(titleNumber)), 0o700)
	for chunkIndex := 0; chunkIndex < gcmChunkCount && err == nil; chunkIndex++ {
		err = createChunk(chunkIndex, c.getChunkPath(titleNumber, chunkIndex))
	}
	if err != nil {
		return err
	}
	_, err = c.runProgram(ctx, "manifest", "--identity", c.getKeyPath("source"), "--aes-keys", c.getGCMKeyPath(titleNumber),
		fmt.Sprint("--chunk-count=", gcmChunkCount), c.getSourcePath(formatMediaTitleID(titleNumber)))
	return err
}
