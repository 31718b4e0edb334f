package onboard

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"github.com/dimora/playhead/internal/source/sealed"
)

// Keys open the chunks of one title.
type Keys struct {
	Identities []sealed.Identity
	// AESKeys holds one key for all chunks, or one for each.
	AESKeys [][]byte
}

// addKey parses an AES key or an age identity. Its error does not quote text.
func (k *Keys) addKey(text string) error {
	text = strings.TrimSpace(text)
	if key, err := sealed.ParseGCMKey(text); err == nil {
		k.AESKeys = append(k.AESKeys, key)
	} else if identity, err := sealed.ParseIdentity(text); err == nil {
		k.Identities = append(k.Identities, identity)
	} else {
		return errors.New("expected an AES-256 key in hexadecimal or base64, or an age identity")
	}
	return nil
}

func (k *Keys) selectAESKey(index, chunkCount int) ([]byte, error) {
	if len(k.AESKeys) != 1 && len(k.AESKeys) != chunkCount {
		return nil, fmt.Errorf("chunk %d is not an age file, and the title has %d AES keys, expected 1 or %d",
			index, len(k.AESKeys), chunkCount)
	}
	return k.AESKeys[index%len(k.AESKeys)], nil
}

// KeyTable holds the keys of each title.
type KeyTable map[string]Keys

// delimiterPattern finds the delimiter before the first key. Spreadsheets save semicolons in some locales, or tabs.
var delimiterPattern = regexp.MustCompile(
	`([,;\t]) *"? *(?:[0-9a-fA-F]{64}|[A-Za-z0-9+/]{43}=|AGE-SECRET-KEY-[0-9A-Z-]+) *"? *(?:[,;\t\r\n]|$)`)

// delimiterSearchBytes holds a header and the first record.
const delimiterSearchBytes = 64 << 10

// ReadKeyTable reads CSV records of a title's directory and its keys. Records before the first key are headers.
func ReadKeyTable(input io.Reader) (KeyTable, error) {
	// The CSV reader does not end a record at a lone CR.
	decoded := transform.NewReader(input, unicode.BOMOverride(transform.Nop))
	text := bufio.NewReaderSize(&lineFeedReader{input: decoded}, delimiterSearchBytes)
	head, _ := text.Peek(delimiterSearchBytes)
	match := delimiterPattern.FindSubmatch(head)
	if match == nil {
		return nil, errors.New("expected records of a directory and a key, separated by a comma, a semicolon or a tab")
	}
	reader := csv.NewReader(text)
	reader.Comma = rune(match[1][0])
	reader.FieldsPerRecord, reader.TrimLeadingSpace = -1, true
	table := KeyTable{}
	for hasKey := false; ; {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return table, nil
		} else if err != nil {
			return nil, err
		}
		directory := normalizeDirectory(record[0])
		keys := table[directory]
		var fieldErr error
		for _, field := range record[1:] {
			if strings.TrimSpace(field) != "" {
				fieldErr = cmp.Or(keys.addKey(field), fieldErr)
			}
		}
		if hasKey = hasKey || len(keys.AESKeys)+len(keys.Identities) > 0; hasKey && fieldErr != nil {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w. A directory that contains %q needs double quotes", line, fieldErr, reader.Comma)
		}
		table[directory] = keys
	}
}

// lineFeedReader converts CR and CRLF to LF.
type lineFeedReader struct {
	input     io.Reader
	isAfterCR bool
}

func (r *lineFeedReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	converted := buffer[:0]
	for _, character := range buffer[:count] {
		isSkipped := r.isAfterCR && character == '\n'
		if r.isAfterCR = character == '\r'; r.isAfterCR {
			character = '\n'
		}
		if !isSkipped {
			converted = append(converted, character)
		}
	}
	return len(converted), err
}

func normalizeDirectory(directory string) string {
	return norm.NFC.String(path.Clean(strings.TrimSpace(directory)))
}

// GetKeys implements Config.GetKeys.
func (t KeyTable) GetKeys(_ context.Context, directory string) (Keys, error) {
	keys := t[normalizeDirectory(directory)]
	if len(keys.AESKeys)+len(keys.Identities) > 0 {
		return keys, nil
	}
	const message = "the key table has no record DIRECTORY,KEY with a valid key for this title"
	if strings.ContainsFunc(directory, func(character rune) bool { return character >= utf8.RuneSelf }) {
		return keys, errors.New(message + ". If it has one, save the table as UTF-8")
	}
	return keys, errors.New(message)
}

// KeyCommand is a shell command that prints the keys of the title in $1, one on each line.
type KeyCommand string

// GetKeys implements Config.GetKeys.
func (c KeyCommand) GetKeys(ctx context.Context, directory string) (keys Keys, err error) {
	command := exec.CommandContext(ctx, "sh", "-c", string(c), "sh", directory)
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return keys, fmt.Errorf("run the key command: %w", err)
	}
	for line := range bytes.Lines(output) {
		if line = bytes.TrimSpace(line); len(line) > 0 && line[0] != '#' {
			if err := keys.addKey(string(line)); err != nil {
				return keys, fmt.Errorf("output of the key command: %w", err)
			}
		}
	}
	return keys, nil
}
