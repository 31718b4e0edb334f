package client

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

const maxProblemBytes = 64 << 10

// Problem is an RFC 9457 problem document. Every error response of the server is returned as a *Problem.
type Problem struct {
	Title  string `json:"title"`
	Status int    `json:"status"`
	// Code identifies the cause. It is empty if the response came from a proxy.
	Code   string `json:"code"`
	Detail string `json:"detail"`
	// IsIsolated reports that this gateway is busy because it lacks another role or the source. Another can succeed at once.
	IsIsolated bool `json:"isolated,omitempty"`
	// IsWaiting reports that the request's session waits for capacity: see Client.WaitForAdmission.
	IsWaiting bool `json:"waiting,omitempty"`
	// RetryAfter is the value of the Retry-After header, or zero.
	RetryAfter time.Duration `json:"-"`
}

func (p *Problem) Error() string { return fmt.Sprintf("%s (HTTP %d %s)", p.Detail, p.Status, p.Code) }

// IsRetryable reports whether the same request can succeed later.
func (p *Problem) IsRetryable() bool {
	return p.Status >= http.StatusInternalServerError || p.Status == http.StatusTooManyRequests
}

func readProblem(response *http.Response) *Problem {
	problem := &Problem{Detail: http.StatusText(response.StatusCode)}
	// The body of a proxy's response is not a problem document, and leaves the defaults.
	_ = json.NewDecoder(io.LimitReader(response.Body, maxProblemBytes)).Decode(problem)
	seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
	problem.Status, problem.RetryAfter = response.StatusCode, time.Duration(seconds)*time.Second
	return problem
}
