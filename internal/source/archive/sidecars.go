package archive

import (
	"context"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/language"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/sealed"
)

const (
	maxSidecarCount = 64
	// maxSidecarBytes bounds the sidecars of one title together.
	maxSidecarBytes = 32 << 20

	sidecarExtensionPattern = `\.(?i:srt|vtt|ass|ssa)(\.age)?$`
)

var (
	sidecarNamePattern = regexp.MustCompile(sidecarExtensionPattern)
	// sidecarSuffixPattern allows tags such as ".pt-BR.forced", but not ".part2", which belongs to another title.
	sidecarSuffixPattern = regexp.MustCompile(`^(\.\pL{2,}([-_][\pL\d]+)*){0,3}` + sidecarExtensionPattern)
	// containerExtensionPattern matches ".mp4", ".ts" and ".3gp", but not ".2019" or ".part2".
	containerExtensionPattern = regexp.MustCompile(`\.\d?[A-Za-z][A-Za-z\d]{1,3}$`)
)

// getCommonSuffixes returns the suffixes that are found even in a directory too
// large to scan: those without a tag or with a two-letter language code.
var getCommonSuffixes = sync.OnceValue(func() (suffixes []string) {
	tags := []string{""}
	for first := 'a'; first <= 'z'; first++ {
		for second := 'a'; second <= 'z'; second++ {
			code := string([]rune{first, second})
			if _, err := language.ParseBase(code); err == nil {
				tags = append(tags, "."+code)
			}
		}
	}
	for _, tag := range tags {
		for _, extension := range []string{".srt", ".vtt", ".ass", ".ssa"} {
			suffixes = append(suffixes, tag+extension, tag+extension+sealed.AgeExtension)
		}
	}
	return suffixes
})

// ReadSidecars skips files that are damaged or over the limits, so that they do
// not stop the title from playing. It also skips the encrypted sidecars of a
// plain title, whose segments are stored unsealed.
func (f *file) ReadSidecars(ctx context.Context) ([]source.Sidecar, error) {
	stem := strings.TrimSuffix(trimAgeExtension(f.name), sealed.ManifestExtension)
	stem = strings.TrimSuffix(stem, containerExtensionPattern.FindString(path.Base(stem)))
	suffixes, err := f.catalog.store.FindSuffixes(ctx, stem, getCommonSuffixes())
	if err != nil {
		return nil, err
	}
	suffixes = slices.DeleteFunc(suffixes, func(suffix string) bool { return !sidecarSuffixPattern.MatchString(suffix) })
	slices.Sort(suffixes)
	suffixes = slices.CompactFunc(suffixes, func(a, b string) bool { return trimAgeExtension(a) == trimAgeExtension(b) })
	var sidecars []source.Sidecar
	remainingBytes := int64(maxSidecarBytes)
	for _, suffix := range suffixes[:min(len(suffixes), maxSidecarCount)] {
		data, err := f.readSidecar(ctx, stem+suffix, remainingBytes)
		if err != nil && !problem.GetCode(err).IsPermanent() {
			return nil, err
		}
		if err == nil && len(data) > 0 {
			sidecars = append(sidecars, source.Sidecar{Suffix: trimAgeExtension(suffix), Data: data})
			remainingBytes -= int64(len(data))
		}
	}
	return sidecars, nil
}

// readSidecar returns no data for a file that is skipped.
func (f *file) readSidecar(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	sidecar, err := f.catalog.OpenObject(ctx, name)
	if err != nil || sidecar.Size() > maxBytes || (sidecar.IsEncrypted() && !f.IsEncrypted()) {
		return nil, err
	}
	data := make([]byte, sidecar.Size())
	_, err = sidecar.ReadAt(ctx, data, 0)
	return data, err
}

func trimAgeExtension(name string) string { return strings.TrimSuffix(name, sealed.AgeExtension) }
