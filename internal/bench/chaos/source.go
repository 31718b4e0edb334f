package chaos

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/audit"
	"github.com/dimora/playhead/internal/bench/chaos/faultfs"
	"github.com/dimora/playhead/internal/bench/checker"
	"github.com/dimora/playhead/internal/bench/history"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

const (
	sourceDiskName = "second-disk"
	// sourceDiskTitlesPerWorker lets the viewers of the disk block every slot.
	sourceDiskTitlesPerWorker = 2
	// encodingViewersPerTitle request more segments than the workers can hold. The rest are
	// claimed once they are overdue, so no job of another title can preempt them.
	encodingViewersPerTitle = 4
)

// sourceDisk is a file system below the source. Its titles are not in the history, because they may fail.
type sourceDisk struct {
	*faultfs.Disk
	titles []*client.Title
}

func (r *run) mountSourceDisk(ctx context.Context) error {
	r.sourceDisk.Disk = faultfs.NewDisk()
	if err := os.Mkdir(r.config.getSourcePath(sourceDiskName), 0o700); err != nil {
		return err
	}
	if err := r.sourceDisk.Mount(r.config.getSourcePath(sourceDiskName)); err != nil {
		return err
	}
	for number := range sourceDiskTitlesPerWorker * r.config.WorkerCount {
		name := fmt.Sprintf("%s/%d-%s", sourceDiskName, number, formatMediaTitleID(0))
		// This process serves the file system, so it must not wait for it in a system call.
		command := exec.CommandContext(ctx, "cp", r.config.getSourcePath(formatMediaTitleID(0)), r.config.getSourcePath(name))
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("create %s: %w: %s", name, err, output)
		}
		title, err := r.prober.waitForTitle(ctx, segment.EncodeTitleID(name))
		if err != nil {
			return err
		}
		r.sourceDisk.titles = append(r.sourceDisk.titles, title)
	}
	return nil
}

func (p *prober) waitForTitle(ctx context.Context, id string) (*client.Title, error) {
	for {
		if title, err := p.gateways[0].GetTitle(ctx, id); err == nil || wait.Sleep(ctx, probeRetryDelay) != nil {
			return title, err
		}
	}
}

// hangSourceDisk stalls the reads of the disk while viewers request its titles. After the duration, it
// keeps them stalled until new titles of the other disk have played and status has named the fault.
func hangSourceDisk(i *injection) error {
	ctx, cancel := context.WithTimeout(i.ctx, i.duration+recoveryTimeout)
	var viewers sync.WaitGroup
	defer viewers.Wait()
	defer cancel()
	i.sourceDisk.SetReadsStalled(true)
	defer i.sourceDisk.SetReadsStalled(false)
	for number, title := range i.sourceDisk.titles {
		gateway := i.prober.gateways[number%gatewayCount]
		tracks := append(slices.Repeat([]string{probeTrack}, encodingViewersPerTitle), segment.TrackOriginal.String())
		for offset, track := range tracks {
			viewers.Go(func() {
				id := history.Segment{Stream: history.Stream{Title: title.ID, Version: title.Version, Track: track}}
				id.Index = uint32(mediaSegmentCount * (offset + 1) / (len(tracks) + 1))
				for ; ctx.Err() == nil; _ = wait.Sleep(ctx, probeRetryDelay) {
					audit.FetchSegment(ctx, gateway, id, history.ClientProbe)
				}
			})
		}
	}
	_ = wait.Sleep(ctx, i.duration)
	for _, gateway := range i.prober.gateways {
		if err := i.checkHungSource(ctx, gateway); err != nil && i.ctx.Err() == nil {
			i.history.WriteFailure(checker.DeadEnd, fmt.Errorf("while %s hangs: %w", sourceDiskName, err))
			break
		}
	}
	return i.ctx.Err()
}

func (r *run) checkHungSource(ctx context.Context, gateway *client.Client) error {
	titleID, err := r.prober.addTitle(ctx)
	if err != nil {
		return err
	}
	first := history.Segment{Stream: history.Stream{Title: titleID, Track: probeTrack}}
	if err := r.prober.playSegment(ctx, gateway, first); err != nil {
		return err
	}
	namesDisk := func(fault client.Fault) bool { return strings.Contains(fault.Detail, sourceDiskName) }
	for {
		if status, err := gateway.GetStatus(ctx); err == nil && slices.ContainsFunc(status.Faults, namesDisk) {
			return nil
		} else if wait.Sleep(ctx, probeRetryDelay) != nil {
			return fmt.Errorf("no fault in the status of %s names it", gateway.BaseURL)
		}
	}
}
