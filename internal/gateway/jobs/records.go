package jobs

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/segment"
)

// The tracks of a job's title version. The values are part of the store's key format.
const (
	trackRequest segment.Track = 0x030 + iota
	trackPages
	trackCheckpoints
	trackRegistry
)

const (
	// maxPageLength bounds the titles of a page. A title's position is page * maxPageLength + offset.
	maxPageLength = 1000
	// registryBlockLength records of the registry share a title version, which is retired two blocks later.
	registryBlockLength = 64
)

// submission is the only record of trackRequest.
type submission struct {
	Request   client.JobRequest `json:"request"`
	CreatedAt time.Time         `json:"created_at"`
}

// Item is a title that a job has selected.
type Item struct {
	ID string `json:"id"`
	// Argument is the index in JobRequest.Titles that has selected it.
	Argument      int  `json:"argument,omitempty"`
	IsInDirectory bool `json:"is_in_directory,omitempty"`
	// Failure is the reason for which the directory ID could not be listed.
	Failure string `json:"failure,omitempty"`
}

// page is a record of trackPages. The listing resumes after the last item of the last page.
type page struct {
	Items []Item `json:"items"`
	// TitleCount includes the earlier pages.
	TitleCount int  `json:"title_count"`
	IsLast     bool `json:"is_last,omitempty"`
}

// checkpoint is a record of trackCheckpoints. One write adds results and removes their titles from the
// unfinished ones, so each title is reported once, however many gateways run the job.
type checkpoint struct {
	Job client.Job `json:"job"`
	// Results are the last of Job.ResultCount results.
	Results []client.JobResult `json:"results,omitempty"`
	// Every title before NextPosition has a result, except those at OpenPositions.
	NextPosition  int   `json:"next_position"`
	OpenPositions []int `json:"open_positions,omitempty"`
	// Finished counts the segments of the titles that have a result.
	Finished Progress `json:"finished"`
	// Writer is random for each run, so that no two runs write equal bytes.
	Writer string `json:"writer,omitempty"`
}

// jobRecords locates all records of one job.
type jobRecords struct {
	title       segment.TitleVersion
	submission  sequence[submission]
	pages       sequence[page]
	checkpoints sequence[checkpoint]
}

func newJobRecords(store Store, id segment.Version) jobRecords {
	title := segment.TitleVersion{TitleHash: segment.JobRecordsHash, Version: id}
	bindTrack := func(track segment.Track) func(int) segment.Key {
		return func(index int) segment.Key { return title.Key(track, uint32(index)) }
	}
	return jobRecords{
		title: title, submission: sequence[submission]{store: store, getKey: bindTrack(trackRequest)},
		pages:       sequence[page]{store: store, getKey: bindTrack(trackPages)},
		checkpoints: sequence[checkpoint]{store: store, getKey: bindTrack(trackCheckpoints)},
	}
}

// pinEpoch is sequence.pinEpoch for all records.
func (r jobRecords) pinEpoch() jobRecords {
	r.submission, r.pages, r.checkpoints = r.submission.pinEpoch(), r.pages.pinEpoch(), r.checkpoints.pinEpoch()
	return r
}

// registration lists a job that has records, or is about to get them.
type registration struct {
	ID segment.Version `json:"id"`
	// EndedAt only orders the ended jobs, because the wall clocks of gateways can differ. It exceeds that of every earlier end.
	EndedAt time.Time `json:"ended_at,omitzero"`
	// Age is a lower bound of the time since the end, measured by monotonic clocks.
	Age time.Duration `json:"age_ns,omitempty"`
}

// registry is the list of jobs, oldest first. Each change writes the whole list. If that is lost, the list is empty.
type registry struct {
	records sequence[[]registration]
	length  atomic.Int64
}

func newRegistry(store Store) *registry {
	return &registry{records: sequence[[]registration]{store: store, skipsLostRecords: true, getKey: func(index int) segment.Key {
		block := segment.TitleVersion{TitleHash: segment.JobRegistryHash, Version: segment.Version(1 + index/registryBlockLength)}
		return block.Key(trackRegistry, uint32(index%registryBlockLength))
	}}}
}

func (r *registry) readList(ctx context.Context) (jobs []registration, length int, err error) {
	if jobs, length, err = r.records.readLast(ctx, int(r.length.Load())); err == nil {
		r.length.Store(int64(length))
	}
	return jobs, length, err
}

// updateList replaces the list by the result of change, which may be called repeatedly.
func (r *registry) updateList(ctx context.Context, change func([]registration) ([]registration, error)) error {
	for {
		records := r.records.pinEpoch()
		jobs, length, err := r.readList(ctx)
		if err != nil {
			return err
		}
		changed, err := change(slices.Clone(jobs))
		if err != nil || slices.Equal(changed, jobs) {
			return err
		}
		if length >= 2*registryBlockLength && length%registryBlockLength == 0 {
			if err := r.records.store.RetireVersion(ctx, r.records.getKey(length-2*registryBlockLength).Title); err != nil {
				return err
			}
		}
		if err := records.writeRecord(ctx, length, changed); !errors.Is(err, errConflict) {
			return err
		}
	}
}
