package source

import "errors"

type blockDamageError struct{ error }

func (e blockDamageError) Unwrap() error { return e.error }

// MarkBlockDamage returns err, marked as the failure of a load of blocks that are authenticated separately. The other
// blocks must stay readable however they are loaded, because a version ends once a failed read of its probe succeeds.
func MarkBlockDamage(err error) error { return blockDamageError{err} }

// IsBlockDamage reports whether err is a result of MarkBlockDamage.
func IsBlockDamage(err error) bool { return errors.As(err, new(blockDamageError)) }
