package archive

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/dimora/playhead/internal/source/sealed"
)

// minUntypedMediaBytes tells media from files such as README when neither has an extension.
const minUntypedMediaBytes = 1 << 20

var (
	// mediaExtensions covers the containers that workers demux.
	mediaExtensions = strings.Fields(`.mp4 .mkv .mov .webm .m4v .ts .mts .m2ts .m2t .tp .trp .mod .tod .qt .3gp .3g2 .f4v .ismv .mk3d
		.mpg .mpeg .mpe .m1v .m2v .mpv .m2p .vob .vro .avi .divx .flv .wmv .asf .ogv .ogm .mxf .nut .dv .dif .rm .rmvb .wtv .dvr-ms .gxf
		.nuv .ivf .y4m .m4a .m4b .mka .weba .mp3 .mp2 .mpa .aac .ac3 .eac3 .ec3 .dts .flac .wav .w64 .aif .aiff .aifc .caf .au .amr .ape
		.wv .tta .ogg .oga .opus .spx .wma .ra`)
	otherExtensionPattern = regexp.MustCompile(`\.\d?[A-Za-z][A-Za-z\d]{0,9}$`)
	// chunkNamePattern matches "0007", "chunk-7", "film.mp4.007" and "xab", and not "Lecture 7" or "talk-2024".
	chunkNamePattern = regexp.MustCompile(`(?i)^\d+$|^x[a-z]{2}$|[-_.]0\d{2,}$|\.\d{3}$|(^|[-_.])(chunk|part|block)[-_.]?\d+$`)
)

// isListedTitle reports whether a file looks like media by its name and size. Other titles still play by name.
func isListedTitle(name string, size int64) bool {
	if !isVisiblePath(name) {
		return false
	}
	plainName := trimAgeExtension(name)
	if sealed.IsManifestName(name) || isMediaExtension(path.Ext(plainName)) {
		return true
	}
	return (plainName != name || size >= minUntypedMediaBytes) &&
		!otherExtensionPattern.MatchString(plainName) && !chunkNamePattern.MatchString(path.Base(plainName))
}

func isMediaExtension(extension string) bool {
	return slices.Contains(mediaExtensions, strings.ToLower(extension))
}

// IsListedName reports whether a file of that name is listed as a title if it is large enough.
func IsListedName(name string) bool { return isListedTitle(name, minUntypedMediaBytes) }

// IsListedFile reports whether a file of that name and size is listed as a title.
func IsListedFile(name string, size int64) bool { return isListedTitle(name, size) }
