package onboard

import (
	"encoding/binary"
	"fmt"
	"path"
	"regexp"
	"strconv"
)

var placeholderPattern = regexp.MustCompile(`\{[\w:+]+\}`)

// Template is the associated data of a GCM chunk, with placeholders.
type Template string

func listPlaceholders(directory, name string, index int) map[string]string {
	return map[string]string{
		"{path}": directory, "{directory}": path.Base(directory), "{file}": name,
		"{index}": strconv.Itoa(index), "{index+1}": strconv.Itoa(index + 1),
		"{index:be32}": string(binary.BigEndian.AppendUint32(nil, uint32(index))),
		"{index:be64}": string(binary.BigEndian.AppendUint64(nil, uint64(index))),
	}
}

// Validate fails if the template has an unknown placeholder.
func (t Template) Validate() error {
	for _, placeholder := range placeholderPattern.FindAllString(string(t), -1) {
		if _, isKnown := listPlaceholders("", "", 0)[placeholder]; !isKnown {
			return fmt.Errorf("placeholder %s is unknown", placeholder)
		}
	}
	return nil
}

// expand returns the associated data of the chunk at index, which is the file name in directory.
func (t Template) expand(directory, name string, index int) []byte {
	values := listPlaceholders(directory, name, index)
	return []byte(placeholderPattern.ReplaceAllStringFunc(string(t), func(placeholder string) string { return values[placeholder] }))
}
