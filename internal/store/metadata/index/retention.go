package index

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/model/codec"
)

// SetRetention replaces the retention policy. The outcome is Conflict unless Revision is one above the current one.
type SetRetention struct {
	Revision uint64
	// Policy is an encoded storepb.RetentionPolicy.
	Policy string
}

func (c SetRetention) appendFields(buffer []byte) []byte {
	return codec.AppendString(binary.AppendUvarint(buffer, c.Revision), c.Policy)
}

func (c SetRetention) appendTo(buffer []byte) []byte {
	return c.appendFields(append(buffer, tagSetRetention))
}

func readRetention(input *codec.Decoder) SetRetention {
	return SetRetention{Revision: input.ReadUvarint(), Policy: input.ReadString()}
}

func (c SetRetention) apply(tx *transaction) Result {
	current, err := getRetention(tx.batch)
	tx.recordError(err)
	if c != current && c.Revision != current.Revision+1 {
		return Result{Outcome: Conflict}
	}
	tx.put([]byte{prefixRetention}, c.appendFields(nil))
	return Result{Outcome: Applied}
}

// GetRetention returns the latest SetRetention, or its zero value.
func (x *Index) GetRetention() (SetRetention, error) {
	return readValue(x, func(db *pebble.DB) (SetRetention, error) { return getRetention(db) })
}

func getRetention(reader pebble.Reader) (SetRetention, error) {
	retention, _, err := database.Get(reader, []byte{prefixRetention}, func(value []byte) (SetRetention, error) {
		input := codec.NewDecoder(value)
		return readRetention(input), input.Finish("retention policy")
	})
	return retention, err
}
