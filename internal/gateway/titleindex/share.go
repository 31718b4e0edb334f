package titleindex

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dimora/playhead/api/gatewaypb"
	"github.com/dimora/playhead/internal/source"
)

const (
	// progressInterval is the time after which SendList reports the progress of a first scan instead of waiting for it.
	progressInterval = time.Second
	// If the paths of a list's gaps exceed maxGapBytes, the root replaces them in the message.
	maxGapBytes = 2 << 20
)

// ListRequester calls SendList on the gateway that lists the source for all, until ctx is done.
// It fails if that is this gateway.
type ListRequester func(ctx context.Context, digest uint64) (gatewaypb.CacheService_ListTitlesClient, error)

// CopyFrom makes the index copy another gateway's list of all titles. It scans the source only if that fails, and
// otherwise just the directories in which that gateway may have missed titles.
// The call must precede all others.
func (i *Index) CopyFrom(requestList ListRequester) { i.requestList = requestList }

// copyFromLister reports whether it has filled current from another gateway.
func (i *Index) copyFromLister(current, previous *scan) bool {
	// One failure can be the end of that gateway, whose successor then lists.
	for failureCount := 0; i.requestList != nil && failureCount < 2; {
		if isComplete, err := i.copyList(current, previous); err != nil {
			failureCount++
		} else if isComplete {
			return true
		}
	}
	return false
}

// HasList reports whether the index holds a list of all titles.
func (i *Index) HasList() bool {
	i.allTitles.mutex.Lock()
	defer i.allTitles.mutex.Unlock()
	return i.allTitles.finished != nil && i.allTitles.finished.list != nil
}

// SendList sends the list of all titles, without its blocks if it has digest. It fails if the last scan has left none.
func (i *Index) SendList(digest uint64, stream gatewaypb.CacheService_ListTitlesServer) error {
	ctx, cancel := context.WithTimeout(stream.Context(), progressInterval)
	defer cancel()
	finished, err := i.allTitles.loadScan(ctx)
	if err != nil {
		return stream.Send(&gatewaypb.ListTitlesResponse{IsScanning: true, NameCount: uint64(i.allTitles.countScannedNames())})
	} else if finished.err != nil {
		return finished.err
	}
	err = stream.Send(&gatewaypb.ListTitlesResponse{
		Digest: finished.digest, AgeNs: int64(time.Since(finished.endedAt)), DurationNs: int64(finished.duration),
		Gaps: encodeGaps(finished.gaps), HasSeparateManifests: i.hasSeparateManifests(),
	})
	for index := 0; index < len(finished.list) && finished.digest != digest && err == nil; index++ {
		sent := finished.list[index]
		err = stream.Send(&gatewaypb.ListTitlesResponse{
			Names: sent.names, FoldedNames: sent.foldedNames, LastSortKey: []byte(sent.lastSortKey), Filter: sent.filter[:],
		})
	}
	return err
}

func (i *Index) hasSeparateManifests() bool {
	overlay, isOverlay := i.catalog.(source.OverlayCatalog)
	return isOverlay && overlay.HasSeparateManifests()
}

func encodeGaps(sent gaps) (paths [][]byte) {
	byteCount := 0
	for directory := range sent.joinGaps() {
		if paths, byteCount = append(paths, []byte(directory)), byteCount+len(directory); directory == "" || byteCount > maxGapBytes {
			return [][]byte{{}}
		}
	}
	return paths
}

// copyList gives current the list and the times of the other gateway's scan, so that both are outdated together.
// isComplete is false while that gateway's first scan runs.
func (i *Index) copyList(current, previous *scan) (isComplete bool, _ error) {
	ctx, cancel := context.WithCancel(i.lifetime)
	defer cancel()
	list, digest := previous.list, previous.digest
	stream, err := i.requestList(ctx, digest)
	if err != nil {
		return false, err
	}
	summary, err := stream.Recv()
	if err != nil || summary.GetIsScanning() {
		current.builder.setNameCount(int(summary.GetNameCount()))
		return false, err
	} else if i.hasSeparateManifests() && !summary.GetHasSeparateManifests() {
		return false, errors.New("the list is that of a gateway without --manifests")
	}
	endedAt := time.Now().Add(-time.Duration(summary.GetAgeNs()))
	if summary.GetDigest() != digest {
		if list, err = receiveBlocks(stream, summary.GetDigest(), i.allTitles.maxBytes); err != nil {
			return false, err
		}
	}
	current.list, current.digest = list, summary.GetDigest()
	current.endedAt, current.duration = endedAt, time.Duration(summary.GetDurationNs())
	if roots := (directorySet{}); len(summary.GetGaps()) > 0 {
		for _, directory := range summary.GetGaps() {
			roots[string(directory)] = true
		}
		i.relistDirectories(current, roots, previous.list)
	}
	return true, nil
}

func receiveBlocks(stream gatewaypb.CacheService_ListTitlesClient, digest uint64, maxBytes int64) (list nameList, _ error) {
	for maxBytes >= 0 {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) && list.computeDigest() == digest {
			return list, nil
		} else if err != nil {
			return nil, fmt.Errorf("the list with digest %x is incomplete: %w", digest, err)
		}
		received := &block{
			names: response.GetNames(), foldedNames: response.GetFoldedNames(), lastSortKey: string(response.GetLastSortKey()),
		}
		copy(received.filter[:], response.GetFilter())
		list, maxBytes = append(list, received), maxBytes-int64(received.countBytes())
	}
	return nil, errors.New("the list exceeds this gateway's limit")
}
