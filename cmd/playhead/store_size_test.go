package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSizeFlagRejectsADecimalComma(t *testing.T) {
	var size byteCountFlag
	for text, expected := range map[string]int{"1.5TB": 1.5e12, "1,500 GB": 1.5e12, "2,000,000": 2e6} {
		require.NoError(t, size.Set(text), text)
		require.EqualValues(t, expected, size)
	}
	for _, text := range []string{"1,5TB", "1,50 TB", "0,500TB", "1,5000GB"} {
		require.Error(t, size.Set(text), text)
	}
}
