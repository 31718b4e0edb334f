package httpapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/client"
)

// deletionCheckTimeout bounds the wait of a status for the source. A slower look-up counts for the next status.
const deletionCheckTimeout = 300 * time.Millisecond

// removeDeletedTitles returns damaged without the titles that the source no longer has, and tells the schedulers of those.
func (s *server) removeDeletedTitles(ctx context.Context, damaged []client.DamagedTitle) []client.DamagedTitle {
	lookUpContext, cancel := context.WithTimeout(ctx, deletionCheckTimeout)
	defer cancel()
	var lookUps sync.WaitGroup
	for offset, listed := range damaged {
		lookUps.Go(func() {
			if status := s.Titles.LookUpStatus(lookUpContext, listed.ID); status.Value.NotFoundErr != nil {
				s.Schedulers.ReportRepair(ctx, schedulerpb.DamageReport{TitleID: listed.ID})
				damaged[offset].ID = ""
			}
		})
	}
	lookUps.Wait()
	return slices.DeleteFunc(damaged, func(listed client.DamagedTitle) bool { return listed.ID == "" })
}
