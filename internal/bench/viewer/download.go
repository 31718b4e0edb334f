package viewer

import (
	"fmt"
	"time"

	"github.com/dimora/playhead/internal/bench/eventqueue"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/segment"
)

// Values of Download.SessionMode.
const (
	// SessionsNone sends no session ID, and SessionsFresh a new one with each request.
	SessionsNone  = "none"
	SessionsFresh = "fresh"
	// SessionsPersistent gives each connection one session, and SessionsPlayers one that a playlist has minted.
	SessionsPersistent = "persistent"
	SessionsPlayers    = "players"
)

// SessionModes lists the values of Download.SessionMode.
var SessionModes = []string{SessionsNone, SessionsFresh, SessionsPersistent, SessionsPlayers}

// Download describes a download tool that runs beside the viewers for the scored part of a
// trace. Each of its connections fetches its own stretch of Titles as fast as it is served.
type Download struct {
	// ConnectionCount is zero if there is no tool.
	ConnectionCount int
	SessionMode     string
	// Address is the tool's local IP address. It is empty if the tool shares that of the viewers.
	Address string
	Titles  []*trace.Title
}

// downloadState is the progress of the Download of a Population.
type downloadState struct {
	// startsAt is eventqueue.Never once the tool has started, or if there is none.
	startsAt                     time.Duration
	requestCount, deliveredCount int
}

func newDownloadState(config *Config) downloadState {
	if config.Download.ConnectionCount == 0 || config.Subset.Index != 0 {
		return downloadState{startsAt: eventqueue.Never}
	}
	return downloadState{startsAt: config.Trace.ScoreStart()}
}

// CountDownloadedSegments returns the number of segments that the download tool has received.
func (p *Population) CountDownloadedSegments() int { return p.download.deliveredCount }

func (p *Population) startDownload() {
	p.download.startsAt = eventqueue.Never
	tool := &p.config.Download
	for number := range tool.ConnectionCount {
		title := tool.Titles[number%len(tool.Titles)]
		segmentCount := int(segment.CountSegments(title.Duration))
		p.startDownloadFetch(Fetch{
			Segment: trace.SegmentID{
				Stream: trace.Stream{TitleIndex: title.Index, Track: trace.DefaultTrack},
				Index:  uint32(segmentCount * number / tool.ConnectionCount),
			},
			endIndex: uint32(min(segmentCount*(number+len(tool.Titles))/tool.ConnectionCount, segmentCount)),
		})
	}
}

func (p *Population) continueDownload(delivered *Fetch) {
	delivered.IsPending = false
	p.download.deliveredCount++
	next := *delivered
	if next.Segment.Index++; next.Segment.Index < next.endIndex && p.now < p.config.Trace.Duration {
		p.startDownloadFetch(next)
	}
}

func (p *Population) startDownloadFetch(fetch Fetch) {
	p.download.requestCount++
	if mode := p.config.Download.SessionMode; mode == SessionsFresh || mode != SessionsNone && fetch.DownloadSession == "" {
		if fetch.DownloadSession = fmt.Sprint("download-", p.download.requestCount); mode == SessionsPlayers {
			fetch.DownloadSession = sessions.MintedPrefix + fetch.DownloadSession
		}
	}
	fetch.IsPending = true
	p.config.Service.StartFetch(&fetch)
}
