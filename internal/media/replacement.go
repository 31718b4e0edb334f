package media

import "errors"

// ErrNeedsEncode means that the packets of one segment of a copied track would not play. An encode yields its replacement.
var ErrNeedsEncode = errors.New("the segment cannot be copied")
