package media

import (
	"errors"
	"fmt"

	"github.com/dimora/playhead/internal/segment"
)

// ErrNeedsEncode means that the packets of one segment of a copied track would not play. An encode yields its replacement.
var ErrNeedsEncode = errors.New("the segment cannot be copied")

// ErrUnreplaceable is ErrNeedsEncode for a format that no encode yields. The next version of the title copies no such track.
var ErrUnreplaceable = fmt.Errorf("%w: no encode can replace a segment of a copied track", segment.ErrSuperseded)
