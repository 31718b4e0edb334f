package httpapi

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/gateway/jobs"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

const maxJobRequestBytes = 8 << 20

func (s *server) createJob(c *call) error {
	request, err := readJobRequest(c)
	if err != nil {
		return err
	}
	prefix, err := parsePathPrefix(c.request.Header)
	if err != nil {
		return err
	}
	job, err := s.Jobs.CreateJob(c.getContext(), request)
	if err != nil {
		return convertJobError(err)
	}
	header := c.writer.Header()
	header["Content-Type"], header["Cache-Control"] = contentTypeJSON, cacheNever
	header.Set("Location", prefix+"/v1/jobs/"+job.ID)
	c.writer.WriteHeader(http.StatusAccepted)
	return c.writeJSON(job)
}

func readJobRequest(c *call) (request client.JobRequest, _ error) {
	// A page of any origin can send the other types without a preflight.
	if header := c.request.Header; header["Origin"] != nil && !strings.HasPrefix(header.Get("Content-Type"), contentTypeJSON[0]) {
		return request, problem.Errorf(codeInvalidRequest, "Content-Type is not %s", contentTypeJSON[0])
	}
	body := http.MaxBytesReader(c.writer, c.request.Body, maxJobRequestBytes)
	decoder := json.NewDecoder(transform.NewReader(body, unicode.BOMOverride(transform.Nop))) // PowerShell writes a BOM.
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&request)
	if _, trailingErr := decoder.Token(); err == nil && !errors.Is(trailingErr, io.EOF) {
		err = cmp.Or(trailingErr, errors.New("a second document follows"))
	}
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return request, problem.Errorf(codeRequestTooLarge, "the job has more than %d bytes: name directories", maxJobRequestBytes)
	} else if err != nil {
		return request, problem.Errorf(codeInvalidRequest, "the body is not a job: %.200s", err.Error())
	} else if err := jobs.ValidateRequest(&request); err != nil {
		return request, problem.Errorf(codeInvalidRequest, "%w", err)
	}
	return request, nil
}

func (s *server) listJobs(c *call) error {
	listed, err := s.Jobs.ListJobs(c.getContext())
	if err != nil {
		return convertJobError(err)
	}
	return c.writeJSON(client.JobList{Jobs: listed})
}

func (s *server) getJob(c *call) error {
	id, err := segment.ParseVersion(c.request.PathValue("job_id"))
	if err != nil {
		return convertJobError(jobs.ErrNotFound)
	}
	skippedCount, err := strconv.ParseUint(cmp.Or(c.query.Get("cursor"), "0"), 10, 31)
	if err != nil {
		return problem.Errorf(codeInvalidRequest, "cursor %.80q is not the next_cursor of a page", c.query.Get("cursor"))
	}
	limit, err := parseLimit(c, maxPageSize)
	if err != nil {
		return err
	}
	page, err := s.Jobs.GetJob(c.getContext(), id, int(skippedCount), limit)
	if err != nil {
		return convertJobError(err)
	}
	return c.writeJSON(page)
}

func (s *server) deleteJob(c *call) error {
	id, err := segment.ParseVersion(c.request.PathValue("job_id"))
	if err != nil {
		return convertJobError(jobs.ErrNotFound)
	}
	shouldErase, err := strconv.ParseBool(cmp.Or(c.query.Get("erase"), "false"))
	if err != nil {
		return problem.Errorf(codeInvalidRequest, "erase is %.40q, expected true or false", c.query.Get("erase"))
	}
	job, err := s.Jobs.CancelJob(c.getContext(), id, shouldErase)
	if err != nil {
		return convertJobError(err)
	}
	return c.writeJSON(job)
}

func convertJobError(err error) error {
	if errors.Is(err, jobs.ErrNotFound) {
		return problem.Errorf(codeJobNotFound, "%w", err)
	} else if errors.Is(err, jobs.ErrIDInUse) {
		return problem.Errorf(codeInvalidRequest, "%w", err)
	}
	return err
}
