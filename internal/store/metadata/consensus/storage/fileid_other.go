//go:build !linux

package storage

import "errors"

// GetFileID fails, because store nodes need Linux.
func GetFileID(string) (uint64, error) { return 0, errors.ErrUnsupported }
