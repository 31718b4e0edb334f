package subtitles

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dimora/playhead/internal/knownbug"
)

func TestRomanianWithFewLettersIsNotTakenForPortuguese(t *testing.T) {
	var symptom error
	text, err := DecodeFile([]byte(strings.Repeat("1\n00:00:01,000 --> 00:00:02,000\nBun\xE3 ziua.\n\n", 60)), Tags{})
	if err == nil && !strings.Contains(text, "Bună") {
		symptom = fmt.Errorf("the text starts with %.42q, expected Bună", text)
	}
	knownbug.Expect(t, symptom)
}
