package jobs

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/objectstore"
)

const maxExcludedPatterns = 1000

// ValidateRequest checks all that does not depend on the source. It removes repeated titles, and makes empty lists nil.
func ValidateRequest(request *client.JobRequest) (err error) {
	hasWarmFields := request.StartSeconds != 0 || request.EndSeconds != 0 || len(request.Renditions) > 0 || request.SelectsSlow ||
		request.SelectsWithoutOriginal
	_, idErr := segment.ParseVersion(request.ID)
	switch {
	case request.ID != "" && idErr != nil:
		return fmt.Errorf("id is %.40q, expected 16 hexadecimal digits", request.ID)
	case request.Kind != client.JobIndex && request.Kind != client.JobWarm:
		return fmt.Errorf("kind is %.40q, expected index or warm", request.Kind)
	case len(request.Titles) == 0:
		return errors.New("titles lists no title or directory")
	case request.Kind == client.JobIndex && hasWarmFields:
		return errors.New("start_s, end_s, renditions, slow and without_original are only for kind warm")
	case request.Kind == client.JobWarm && request.ShouldReindex:
		return errors.New("force is only for kind index")
	case request.StartSeconds < 0 || request.EndSeconds != 0 && request.EndSeconds <= request.StartSeconds:
		return fmt.Errorf("start_s is %g and end_s is %g, expected 0 <= start_s < end_s", request.StartSeconds, request.EndSeconds)
	case len(request.Exclude) > maxExcludedPatterns:
		return fmt.Errorf("exclude has %d elements, expected at most %d", len(request.Exclude), maxExcludedPatterns)
	}
	isListed := map[string]bool{}
	request.Titles = slices.DeleteFunc(request.Titles, func(id string) bool {
		defer func() { isListed[id] = true }()
		return isListed[id]
	})
	for _, id := range request.Titles {
		if _, err := segment.DecodeTitleID(id); err != nil && id != client.RootDirectory {
			return err
		}
	}
	if request.Exclude, err = objectstore.CleanPatterns(request.Exclude); err != nil {
		return err
	}
	request.Renditions = slices.Compact(slices.Sorted(slices.Values(request.Renditions)))
	for _, name := range request.Renditions {
		isNamed := func(rendition segment.Rendition) bool { return rendition.Name == name }
		if !slices.ContainsFunc(segment.Renditions[:], isNamed) && (name != client.AllRenditions || len(request.Renditions) > 1) {
			return fmt.Errorf("rendition %.40q is not one of 360p, 720p and 1080p, or all alone", name)
		}
	}
	return nil
}
