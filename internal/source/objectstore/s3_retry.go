package objectstore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/minio/minio-go/v7"

	"github.com/dimora/playhead/internal/hedge"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/wait"
)

const (
	maxAttempts = 4
	// firstAttemptTimeout lets a stalled request be repeated within the wait of a
	// held viewer request. It doubles with each attempt, and grows with the
	// response size at minBytesPerSecond. attemptTimer can extend it.
	firstAttemptTimeout = time.Second
	minBytesPerSecond   = 2 << 20
	firstRetryDelay     = 40 * time.Millisecond
	// exhaustedDelay is the mean time for which a refused request waits before it fails, if the retry budget is spent.
	exhaustedDelay = time.Second
	// A request to S3 usually takes expectedLatency, and its response arrives at expectedBytesPerSecond.
	expectedLatency        = 30 * time.Millisecond
	expectedBytesPerSecond = 80_000_000
)

// attemptClient sends one attempt of a request.
type attemptClient struct {
	minio.Core
	// isHedge means that another attempt is in progress.
	isHedge bool
	timer   *attemptTimer
}

// retryRequest hedges request, and repeats it after timeouts, connection failures, throttling and
// server errors. responseBytes is the expected size of the response body.
func retryRequest[Result any](
	ctx context.Context, store *s3Store, object Object, responseBytes int,
	request func(context.Context, attemptClient) (Result, error),
) (Result, error) {
	delays := backoff.NewExponentialBackOff()
	delays.InitialInterval, delays.Multiplier = firstRetryDelay, 3
	timeout := firstAttemptTimeout + time.Duration(responseBytes)*time.Second/minBytesPerSecond
	expected := expectedLatency + time.Duration(responseBytes)*time.Second/expectedBytesPerSecond
	maxDeadline := time.Now().Add((1<<maxAttempts - 1) * timeout) // That is the sum of all timeouts.
	return backoff.Retry(ctx, func() (Result, error) {
		timer := &attemptTimer{meter: &store.meter, timeout: timeout, maxDeadline: maxDeadline, responseBytes: int64(responseBytes)}
		attemptContext, cancel := timer.startTimeout(ctx)
		defer cancel()
		timeout *= 2
		result, err := hedge.Run(attemptContext, &store.hedging, expected, func(ctx context.Context, isHedge bool) (Result, error) {
			clients := store.loadClients()
			result, err := request(ctx, attemptClient{clients.reader, isHedge, timer})
			if store.followRegion(ctx, clients, object, err) {
				return request(ctx, attemptClient{store.loadClients().reader, isHedge, timer})
			}
			return result, err
		})
		if errors.Is(err, context.Canceled) {
			err = cmp.Or(context.Cause(attemptContext), err)
		}
		if err = store.applyBudget(ctx, object, err); err == nil || problem.GetCode(err).IsPermanent() {
			source.ReportAnswer(ctx)
		}
		return result, err
	}, backoff.WithBackOff(delays), backoff.WithMaxTries(maxAttempts))
}

// applyBudget is convertError. It makes a refusal by the server final, after exhaustedDelay, once the budget is spent.
func (s *s3Store) applyBudget(ctx context.Context, object Object, failure error) error {
	err := s.convertError(object, failure)
	switch status := minio.ToErrorResponse(failure).StatusCode; {
	case status >= http.StatusInternalServerError, isThrottling(failure):
		if isThrottling(failure) {
			err = problem.Errorf(problem.SourceUnavailable, "%w: %w", source.ErrThrottled, err)
		}
		if s.budget.addTokens(-1) < 1 {
			_ = wait.Sleep(ctx, exhaustedDelay/2+rand.N(exhaustedDelay)) // The caller would otherwise retry at once.
			return backoff.Permanent(err)
		}
	case failure == nil, status > 0:
		s.budget.addTokens(tokensPerSuccess)
	}
	return err
}

// isThrottling reports whether the server asks for fewer requests. Some servers state that with status 400 and a code.
func isThrottling(err error) bool {
	response := minio.ToErrorResponse(err)
	return response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusTooManyRequests ||
		slices.Contains([]string{"SlowDown", "Throttling", "ThrottlingException", "RequestThrottled"}, response.Code)
}

// isImpossibleName reports whether minio-go or the server has refused a name that no object can have.
func isImpossibleName(err error) bool {
	code := minio.ToErrorResponse(err).Code
	return code == minio.XMinioInvalidObjectName || code == "KeyTooLongError"
}

// convertError attaches a problem code, and marks errors that a retry would repeat.
func (s *s3Store) convertError(object Object, err error) error {
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		err = urlError.Err
	}
	response := minio.ToErrorResponse(err)
	switch status := response.StatusCode; {
	case err == nil, problem.GetCode(err) != problem.Internal:
		return backoff.Permanent(err)
	case status == http.StatusPreconditionFailed, status == http.StatusRequestedRangeNotSatisfiable && object.Revision != "":
		return backoff.Permanent(newGoneError(object.Name))
	case status == http.StatusNotFound && response.XMLName.Local == "": // minio reports NoSuchKey for any other body.
		return problem.Errorf(problem.SourceUnavailable, "read %q from S3: status 404 without an S3 error document", object.Name)
	case status == http.StatusNotFound && response.Code != minio.NoSuchBucket, isImpossibleName(err):
		return backoff.Permanent(newMissingError(object))
	case response.Code == "InvalidObjectState":
		return backoff.Permanent(problem.Errorf(problem.SourceArchived,
			"%q is in an archive storage class: restore it in S3 first (InvalidObjectState)", object.Name))
	case response.Code == minio.AccessDenied && s.credentials.isAnonymous():
		return backoff.Permanent(problem.Errorf(problem.SourceUnavailable,
			"read %q from S3 without credentials (AWS_EC2_METADATA_DISABLED=false selects the instance role): %s: %w",
			object.Name, response.Code, fs.ErrPermission))
	case response.Code == minio.AccessDenied:
		return backoff.Permanent(problem.Errorf(problem.SourceUnavailable,
			"read %q from S3: %s: %w", object.Name, response.Code, fs.ErrPermission))
	case status == 0, status >= http.StatusInternalServerError,
		isThrottling(err), status == http.StatusRequestTimeout:
		return problem.Errorf(problem.SourceUnavailable, "read %q from S3: %w", object.Name, err)
	default:
		return backoff.Permanent(problem.Errorf(problem.SourceUnavailable, "read %q from S3: %s: %w", object.Name, response.Code, err))
	}
}
