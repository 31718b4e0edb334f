package client

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"
)

// Values of JobRequest.Kind.
const (
	JobIndex = "index"
	JobWarm  = "warm"
)

// Values of Job.State. A finished job has a result for every title, which need not be ResultOK.
const (
	JobRunning   = "running"
	JobFinished  = "finished"
	JobCancelled = "cancelled"
)

// Values of JobResult.Status.
const (
	ResultOK          = "ok"
	ResultDamaged     = "damaged"
	ResultUnsupported = "unsupported"
	ResultFailed      = "failed"
	// ResultSkipped is a title that a warm job does not select.
	ResultSkipped = "skipped"
)

const (
	// RootDirectory selects the whole source in JobRequest.Titles.
	RootDirectory = "/"
	// AllRenditions selects every encoded track as the only element of JobRequest.Renditions.
	AllRenditions = "all"
)

// JobRequest selects the work of a job.
type JobRequest struct {
	// ID is optional, and has 16 hexadecimal digits. It makes a repeated request return the job of the first.
	ID   string `json:"id,omitempty"`
	Kind string `json:"kind"`
	// Titles holds the IDs of titles, and of directories, which select the titles at any depth.
	Titles []string `json:"titles"`
	// Exclude holds paths, or patterns as in path.Match, that are omitted from directories.
	Exclude []string `json:"exclude,omitempty"`
	// ShouldReindex makes an index job read the titles that are already indexed too.
	ShouldReindex bool `json:"force,omitempty"`

	// The remaining fields are for warm jobs. An EndSeconds of zero is the end of each title.
	StartSeconds float64 `json:"start_s,omitempty"`
	EndSeconds   float64 `json:"end_s,omitempty"`
	// Renditions names video tracks. If it is empty, the job encodes the tracks of the default playlist.
	Renditions []string `json:"renditions,omitempty"`
	// If either of these is set, the job skips the titles that neither selects.
	SelectsSlow            bool `json:"slow,omitempty"`
	SelectsWithoutOriginal bool `json:"without_original,omitempty"`
}

// Job is the progress of a job.
type Job struct {
	ID    string `json:"id"`
	Kind  string `json:"kind"`
	State string `json:"state"`
	// FirstTitle is the first element of JobRequest.Titles.
	FirstTitle string `json:"first_title"`
	// Detail names what a running job waits for, if anything.
	Detail    string    `json:"detail"`
	CreatedAt time.Time `json:"created_at"`
	// TitleCount grows until IsListed. ResultCount of the titles have a result.
	TitleCount  int  `json:"title_count"`
	IsListed    bool `json:"is_listed"`
	ResultCount int  `json:"result_count"`
	// StatusCounts divides ResultCount by JobResult.Status.
	StatusCounts map[string]int `json:"status_counts"`
	// SegmentCount covers the titles that a warm job has started. A video segment counts as one with its audio and subtitles.
	SegmentCount      int `json:"segment_count"`
	ReadySegmentCount int `json:"ready_segment_count"`
}

// JobResult is the outcome for one title, or for a directory that could not be listed.
type JobResult struct {
	TitleSummary
	Status      string `json:"status"`
	Detail      string `json:"detail"`
	HasOriginal bool   `json:"has_original"`
	// IsSlow is false for a title that is not indexed.
	IsSlow bool `json:"is_slow"`
}

// IsSuccess reports whether the job has done all that was requested for the title.
func (r JobResult) IsSuccess() bool { return r.Status == ResultOK || r.Status == ResultSkipped }

// JobPage is a job with one page of its results, in the order of their completion.
type JobPage struct {
	Job
	Results []JobResult `json:"results"`
	// NextCursor is empty once the job has ended and has no further result.
	NextCursor string `json:"next_cursor"`
}

// JobList holds the running jobs and the latest others, newest first.
type JobList struct {
	Jobs []Job `json:"jobs"`
}

// GenerateJobID returns a random value for JobRequest.ID.
func GenerateJobID() string { return fmt.Sprintf("%016x", rand.Uint64()) }

// CreateJob starts a job, which continues without the client.
func (c *Client) CreateJob(ctx context.Context, request JobRequest) (*Job, error) {
	if request.ID == "" {
		request.ID = GenerateJobID() // A failover repeats the request.
	}
	body, err := json.Marshal(request)
	if err != nil {
		return nil, fmt.Errorf("encode job request: %w", err)
	}
	return fetchJSON[Job](ctx, c, http.MethodPost, "/v1/jobs", body)
}

// GetJob returns a job with its results from cursor on, which is empty for the first page.
func (c *Client) GetJob(ctx context.Context, id, cursor string) (*JobPage, error) {
	return fetchJSON[JobPage](ctx, c, http.MethodGet, "/v1/jobs/"+url.PathEscape(id)+"?cursor="+url.QueryEscape(cursor), nil)
}

// ListJobs returns the running jobs and the latest others.
func (c *Client) ListJobs(ctx context.Context) (*JobList, error) {
	return fetchJSON[JobList](ctx, c, http.MethodGet, "/v1/jobs", nil)
}

// CancelJob stops a running job, and keeps its results. It leaves an ended job as it is.
func (c *Client) CancelJob(ctx context.Context, id string) (*Job, error) {
	return fetchJSON[Job](ctx, c, http.MethodDelete, "/v1/jobs/"+url.PathEscape(id), nil)
}

// EraseJob is CancelJob, and also deletes the job with its results.
func (c *Client) EraseJob(ctx context.Context, id string) (*Job, error) {
	return fetchJSON[Job](ctx, c, http.MethodDelete, "/v1/jobs/"+url.PathEscape(id)+"?erase=true", nil)
}
