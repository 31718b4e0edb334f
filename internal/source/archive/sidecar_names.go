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
	"github.com/dimora/playhead/internal/source/sealed"
)

// unsupportedExtensions are those of the subtitle files that only get a warning.
const unsupportedExtensions = `sbv|sub|sup|smi|sami|ttml|ttml2|dfxp|itt|imsc|` +
	`stl|scc|mcc|cap|pac|lrc|usf|jss|mpl2|srv[123]|json3|webvtt`

var (
	sidecarNamePattern        = regexp.MustCompile(`\.(?i:srt|vtt|ass|ssa|` + unsupportedExtensions + `)(\.age)?$`)
	unsupportedSidecarPattern = regexp.MustCompile(`\.(?i:` + unsupportedExtensions + `)(\.age)?$`)
	// partTagPattern matches a tag such as ".part2", which names another title even if that is absent.
	partTagPattern = regexp.MustCompile(`\.(?i:part|cd|disc) ?\d+\.`)
	// unknownExtensionPattern matches ".vid", but not ".2019" or ".E01".
	unknownExtensionPattern = regexp.MustCompile(`\.[A-Za-z]{2,4}$`)
	videoExtensionPattern   = regexp.MustCompile(`^\.(?i:mp4|m4v|mov|3gp|mkv|webm|m?2?ts|mpe?g|vob|avi|flv|wmv|ogv|mxf|dv|rm)$`)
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

// findSidecars returns the Name and Suffix of each subtitle file of a title, sorted by Suffix, with unsupported formats last.
// Those have Err.
func (c *Catalog) findSidecars(ctx context.Context, titleName string) ([]source.Sidecar, error) {
	directory, baseName := path.Split(titleName)
	stem, extension := splitTitleName(baseName)
	candidates := slices.Concat(getCommonSuffixes(), listSuffixesOfTag(extension))
	var sidecars []source.Sidecar
	// macOS decomposes accented letters in file names, and other systems do not.
	for _, stem := range slices.Compact([]string{norm.NFC.String(stem), stem, norm.NFD.String(stem)}) {
		suffixes, err := c.store.FindSuffixes(ctx, directory+stem, candidates)
		if err != nil {
			return nil, err
		}
		if c.manifests != nil && slices.ContainsFunc(suffixes, sidecarNamePattern.MatchString) {
			// Any other title must play without that store, which can be empty.
			manifestSuffixes, err := c.manifests.FindSuffixes(ctx, directory+stem, nil)
			if err != nil && sealed.IsManifestName(titleName) {
				return nil, err
			}
			suffixes = append(suffixes, slices.DeleteFunc(manifestSuffixes, sidecarNamePattern.MatchString)...)
		}
		foreignPrefixes := listForeignPrefixes(suffixes, extension)
		for _, suffix := range suffixes {
			isForeign := slices.ContainsFunc(foreignPrefixes, func(prefix string) bool { return strings.HasPrefix(suffix, prefix) })
			if sidecarNamePattern.MatchString(suffix) && !isForeign && !partTagPattern.MatchString(suffix) {
				tags := strings.TrimPrefix(strings.TrimPrefix(trimAgeExtension(suffix), extension+"."), ".")
				sidecars = append(sidecars, source.Sidecar{Name: stem + suffix, Suffix: "." + tags})
				if unsupportedSidecarPattern.MatchString(suffix) {
					sidecars[len(sidecars)-1].Err = errUnsupportedSidecar
				}
			}
		}
	}
	slices.SortFunc(sidecars, func(a, b source.Sidecar) int {
		if a.Err == nil && b.Err != nil {
			return -1
		} else if a.Err != nil && b.Err == nil {
			return 1
		}
		return cmp.Or(cmp.Compare(a.Suffix, b.Suffix), cmp.Compare(a.Name, b.Name))
	})
	return slices.CompactFunc(sidecars, func(a, b source.Sidecar) bool {
		return norm.NFC.String(trimAgeExtension(a.Name)) == norm.NFC.String(trimAgeExtension(b.Name))
	}), nil
}

// listForeignPrefixes returns the starts of the suffixes that belong to other titles
// among suffixes: for film.mp4, those of film.trailer.srt and film.mkv.srt, if
// film.trailer.mp4, or film.trailer.playhead, and film.mkv exist.
func listForeignPrefixes(suffixes []string, titleExtension string) (prefixes []string) {
	for _, suffix := range suffixes {
		switch tags, extension := splitTitleName(suffix); {
		case !sealed.IsManifestName(suffix) && !isTitleSuffix(tags, extension, titleExtension):
		case tags != "":
			prefixes = append(prefixes, tags+".")
		case extension != titleExtension && extension != "":
			prefixes = append(prefixes, extension+".")
		}
	}
	return prefixes
}

// isTitleSuffix is false for a file such as film.it.ac3, which can be an audio track beside film.it.srt.
func isTitleSuffix(tags, extension, titleExtension string) bool {
	if extension != "" && extension == titleExtension || videoExtensionPattern.MatchString(extension) {
		return true
	}
	firstTag, _, _ := strings.Cut(strings.TrimPrefix(tags, "."), ".")
	_, err := language.Parse(firstTag)
	return isMediaExtension(extension) && err != nil
}

// splitTitleName splits a file name, without the extensions of sealing, before its container extension.
// The name of a manifest usually has none, so only a known one counts there.
func splitTitleName(name string) (stem, extension string) {
	stem = strings.TrimSuffix(trimAgeExtension(name), sealed.ManifestExtension)
	extension = path.Ext(stem)
	if isMediaExtension(extension) || !sealed.IsManifestName(name) && unknownExtensionPattern.MatchString(stem) {
		return strings.TrimSuffix(stem, extension), extension
	}
	return stem, ""
}

func trimAgeExtension(name string) string { return strings.TrimSuffix(name, sealed.AgeExtension) }
