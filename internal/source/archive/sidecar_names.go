package archive

import (
	"cmp"
	"context"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"

	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

var (
	sidecarNamePattern = regexp.MustCompile(`\.(?i:srt|vtt|ass|ssa)(\.age)?$`)
	// partTagPattern matches a tag such as ".part2", which names another title even if that is absent.
	partTagPattern = regexp.MustCompile(`\.(?i:part|cd|disc) ?\d+\.`)
	// containerExtensionPattern matches ".mp4", ".ts" and ".3gp", but not ".2019" or ".part2".
	containerExtensionPattern = regexp.MustCompile(`\.\d?[A-Za-z][A-Za-z\d]{1,3}$`)
	videoExtensionPattern     = regexp.MustCompile(`^\.(?i:mp4|m4v|mov|3gp|mkv|webm|m?2?ts|mpe?g|vob|avi|flv|wmv|ogv|mxf|dv|rm)$`)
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
		suffixes = append(suffixes, listSuffixesOfTag(tag)...)
	}
	return suffixes
})

func listSuffixesOfTag(tag string) (suffixes []string) {
	for _, extension := range []string{".srt", ".vtt", ".ass", ".ssa"} {
		suffixes = append(suffixes, tag+extension, tag+extension+sealed.AgeExtension)
	}
	return suffixes
}

// findSidecars returns the Name and Suffix of each subtitle file of a title, sorted by Suffix.
func findSidecars(ctx context.Context, store objectstore.Store, titleName string) ([]source.Sidecar, error) {
	directory, baseName := path.Split(titleName)
	stem, extension := splitTitleName(baseName)
	candidates := slices.Concat(getCommonSuffixes(), listSuffixesOfTag(extension))
	var sidecars []source.Sidecar
	// macOS decomposes accented letters in file names, and other systems do not.
	for _, stem := range slices.Compact([]string{norm.NFC.String(stem), stem, norm.NFD.String(stem)}) {
		suffixes, err := store.FindSuffixes(ctx, directory+stem, candidates)
		if err != nil {
			return nil, err
		}
		foreignPrefixes := listForeignPrefixes(suffixes, extension)
		for _, suffix := range suffixes {
			isForeign := slices.ContainsFunc(foreignPrefixes, func(prefix string) bool { return strings.HasPrefix(suffix, prefix) })
			if sidecarNamePattern.MatchString(suffix) && !isForeign && !partTagPattern.MatchString(suffix) {
				tags := strings.TrimPrefix(strings.TrimPrefix(trimAgeExtension(suffix), extension+"."), ".")
				sidecars = append(sidecars, source.Sidecar{Name: stem + suffix, Suffix: "." + tags})
			}
		}
	}
	slices.SortFunc(sidecars, func(a, b source.Sidecar) int {
		return cmp.Or(cmp.Compare(a.Suffix, b.Suffix), cmp.Compare(a.Name, b.Name))
	})
	return slices.CompactFunc(sidecars, func(a, b source.Sidecar) bool {
		return norm.NFC.String(trimAgeExtension(a.Name)) == norm.NFC.String(trimAgeExtension(b.Name))
	}), nil
}

// listForeignPrefixes returns the starts of the suffixes that belong to other titles
// among suffixes: for film.mp4, those of film.trailer.srt and film.mkv.srt, if
// film.trailer.mp4 and film.mkv exist.
func listForeignPrefixes(suffixes []string, titleExtension string) (prefixes []string) {
	for _, suffix := range suffixes {
		switch tags, extension := splitTitleName(suffix); {
		case extension == "" || extension != titleExtension && !videoExtensionPattern.MatchString(extension):
		case tags != "":
			prefixes = append(prefixes, tags+".")
		case extension != titleExtension:
			prefixes = append(prefixes, extension+".")
		}
	}
	return prefixes
}

// splitTitleName splits a file name, without the extensions of sealing, before its container extension.
func splitTitleName(name string) (stem, extension string) {
	name = strings.TrimSuffix(trimAgeExtension(name), sealed.ManifestExtension)
	extension = containerExtensionPattern.FindString(name)
	return strings.TrimSuffix(name, extension), extension
}

func trimAgeExtension(name string) string { return strings.TrimSuffix(name, sealed.AgeExtension) }
