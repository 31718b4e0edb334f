package encoder

import "errors"

// ErrNeedsEncode means that the packets of one segment of a copied track would not play. Encoder.Encode yields its replacement.
var ErrNeedsEncode = errors.New("the segment cannot be copied")
