// Package problem defines the errors whose cause reaches a viewer. A code keeps
// its meaning from the worker, through the scheduler, to the HTTP response.
package problem

import (
	"errors"
	"fmt"
)

// Code is the "code" member of a problem document.
type Code string

// Codes that cross role boundaries.
const (
	// TitleNotFound means that the source has no such title.
	TitleNotFound Code = "title_not_found"
	// VersionGone means that the source was replaced or the version was purged.
	VersionGone Code = "version_gone"
	// WrongKey means that no configured key decrypts the title.
	WrongKey Code = "wrong_key"
	// SourceDamaged means that source bytes failed authentication or decoding.
	SourceDamaged Code = "source_damaged"
	// UnsupportedMedia means that the source holds no playable video or audio.
	UnsupportedMedia Code = "unsupported_media"
	// SourceArchived means that an object of the source must be restored before it can be read.
	SourceArchived Code = "source_archived"
	// SourceUnavailable means that a read of the source failed or timed out.
	SourceUnavailable Code = "source_unavailable"
	// IncompleteProbe means that a probe has found a missing or damaged chunk, which another worker must confirm.
	IncompleteProbe Code = "incomplete_probe"
	// StoreFull means that the store refuses publishes for lack of disk space.
	StoreFull Code = "store_full"
	// Busy means that the request could not be served in time.
	Busy Code = "busy"
	// Internal is the code of every error that carries none.
	Internal Code = "internal"
)

// IsPermanent reports whether an immediate retry, on any worker, would fail in the same way.
func (c Code) IsPermanent() bool {
	return c == TitleNotFound || c == VersionGone || c == WrongKey || c == SourceDamaged || c == UnsupportedMedia ||
		c == SourceArchived
}

// Error is an error with a Code. Its text is shown to viewers, so it holds no
// key, token or absolute path.
type Error struct {
	Code  Code
	cause error
}

// Errorf formats an error as fmt.Errorf does, and attaches code.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, cause: fmt.Errorf(format, arguments...)}
}

func (e *Error) Error() string { return e.cause.Error() }

func (e *Error) Unwrap() error { return e.cause }

// GetCode returns the code of the first Error in the chain of err, or Internal.
func GetCode(err error) Code {
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.Code
	}
	return Internal
}
