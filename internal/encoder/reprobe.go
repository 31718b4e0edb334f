package encoder

import (
	"context"
	"fmt"
	"reflect"

	"github.com/dimora/playhead/internal/segment"
)

// Reprober is an Encoder whose probe depends on its settings, or has segment.Manifest.EncoderData.
type Reprober interface {
	// AdoptSettings returns an encoder whose probes have the settings with which stored was probed,
	// but can add copied tracks. It needs no Close.
	AdoptSettings(stored *segment.Manifest) Encoder
	// ExcludeUnreplaceableCopies returns an encoder whose probes plan no track that can fail with media.ErrUnreplaceable.
	ExcludeUnreplaceableCopies() Encoder
	// CompareOutput fails with segment.ErrSuperseded unless probe, a result of AdoptSettings, gives the output of job.Manifest.
	// If only subtitle files differ, it gives probe the stored ones. It uses only Title, File, Manifest and LoadIndexPage.
	CompareOutput(ctx context.Context, job Job, probe *Probe) error
	// InspectOutdatedVersion follows CompareOutput if job.Manifest is outdated. storedKeys lists the objects of its version.
	// It sets Probe.HasStaleSubtitles and segment.Manifest.NeedsIndex if the comparison does not cover some of them.
	InspectOutdatedVersion(ctx context.Context, job Job, storedKeys []segment.Key, probe *Probe) error
}

// SidecarReplacer is an Encoder that makes subtitle tracks of sidecars.
type SidecarReplacer interface {
	// ReplaceSidecars returns the probe of job.Manifest, which has pageCount index pages, with the sidecars of job.File
	// instead of its own. It uses only File, Manifest and LoadIndexPage.
	ReplaceSidecars(ctx context.Context, job Job, pageCount int) (Probe, error)
	// CountEmbeddedSubtitles returns the number of subtitle tracks that precede those of sidecars.
	CountEmbeddedSubtitles(manifest *segment.Manifest) (int, error)
}

// Rebuilder is an Encoder with copied tracks.
type Rebuilder interface {
	// RebuildSegment is Encoder.Remux for a segment whose digest any release has stored under job.Manifest. It waits for no
	// scan and refuses no packet. It returns the first result that isStored accepts, or nil.
	RebuildSegment(ctx context.Context, job Job, isStored func([]byte) bool) ([]byte, error)
}

// CompareFields fails with segment.ErrSuperseded unless stored and probed are equal. It ignores only the struct
// fields that JSON omits, and those with the tag `output:"-"`, which must have no effect on any segment.
func CompareFields[Value any](stored, probed Value) error {
	if path, isFound := findDifference(reflect.ValueOf(stored), reflect.ValueOf(probed)); isFound {
		// The values can be confidential.
		return fmt.Errorf("%w: a new probe yields another %T%s", segment.ErrSuperseded, stored, path)
	}
	return nil
}

// findDifference returns the path of the first difference between a and b. An empty slice or map equals nil.
func findDifference(a, b reflect.Value) (path string, isFound bool) {
	if !a.IsValid() || !b.IsValid() {
		return "", a.IsValid() != b.IsValid()
	}
	switch a.Kind() {
	case reflect.Pointer:
		return findDifference(a.Elem(), b.Elem())
	case reflect.Struct:
		for index := range a.NumField() {
			if field := a.Type().Field(index); field.Tag.Get("output") != "-" && field.Tag.Get("json") != "-" {
				if path, isFound := findDifference(a.Field(index), b.Field(index)); isFound {
					return "." + field.Name + path, true
				}
			}
		}
		return "", false
	case reflect.Slice, reflect.Array, reflect.Map:
		if a.Len() != b.Len() {
			return "", true
		}
		getElement := func(key reflect.Value) reflect.Value { return b.Index(int(key.Int())) }
		if a.Kind() == reflect.Map {
			getElement = b.MapIndex
		}
		for key, element := range a.Seq2() {
			if path, isFound := findDifference(element, getElement(key)); isFound {
				return fmt.Sprintf("[%v]%s", key, path), true
			}
		}
		return "", false
	default:
		return "", !a.Comparable() || !a.Equal(b)
	}
}
