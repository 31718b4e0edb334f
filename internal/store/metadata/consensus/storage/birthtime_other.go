//go:build !linux

package storage

func readBirthTime(string) (int64, error) { return 0, nil }
