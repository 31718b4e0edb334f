//go:build !amd64

package resize

func filterRows([]byte, *[maxTapCount]*byte, *[maxTapCount]int8, int) {
	panic("resize requires AVX-512")
}

func filterColumns([]byte, []byte, []block, int, *byte, int) { panic("resize requires AVX-512") }
