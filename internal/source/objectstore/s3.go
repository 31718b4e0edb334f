package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/hedge"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
)

const (
	// A read is divided into at most maxParallelRanges requests of at least minRangeBytes.
	maxParallelRanges = 4
	minRangeBytes     = 1 << 20
	listPageKeys      = 1000
)

// s3Store is a Store in an S3 bucket. The revision of an object is its ETag.
type s3Store struct {
	credentials *credentialAdapter
	transport   http.RoundTripper
	clients     atomic.Pointer[s3Clients]
	hedging     hedge.Policy
	meter       transferMeter
	budget      retryBudget
	bucket      string
	// prefix is empty or ends with "/".
	prefix         string
	streamsUploads bool
}

func (*s3Store) IsRemote() bool { return true }

// Stat confirms a missing object with GET, because the response to HEAD is the same for a missing bucket. It does not name
// the cause of status 400 either.
func (s *s3Store) Stat(ctx context.Context, name string) (Object, error) {
	object, err := s.sendHeadRequest(ctx, name)
	refusal, _ := errors.AsType[minio.ErrorResponse](err)
	if problem.GetCode(err) == problem.TitleNotFound || refusal.StatusCode == http.StatusBadRequest {
		object, _, err = s.ReadHead(ctx, name, 1)
	}
	return object, err
}

func (s *s3Store) sendHeadRequest(ctx context.Context, name string) (Object, error) {
	return retryRequest(ctx, s, Object{Name: name}, 0, func(ctx context.Context, client attemptClient) (Object, error) {
		info, err := client.StatObject(ctx, s.bucket, s.prefix+name, minio.StatObjectOptions{})
		// Some servers answer for a directory, without an ETag.
		if (err == nil && info.ETag == "") || minio.ToErrorResponse(err).StatusCode == http.StatusNotFound {
			err = newMissingError(Object{Name: name})
		}
		return Object{Name: name, Size: info.Size, Revision: info.ETag}, err
	})
}

func (s *s3Store) ReadHead(ctx context.Context, name string, maxBytes int64) (Object, []byte, error) {
	var options minio.GetObjectOptions
	options.Set("Range", fmt.Sprintf("bytes=0-%d", maxBytes-1))
	result, err := retryRequest(ctx, s, Object{Name: name}, 0, func(ctx context.Context, client attemptClient) (objectHead, error) {
		body, info, header, err := client.GetObject(ctx, s.bucket, s.prefix+name, options)
		if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
			return objectHead{}, nil
		} else if err != nil {
			return objectHead{}, err
		}
		defer body.Close()
		if _, size, isRange := strings.Cut(header.Get("Content-Range"), "/"); isRange {
			info.Size, _ = strconv.ParseInt(size, 10, 64)
		}
		head := make([]byte, min(max(info.Size, 0), maxBytes))
		_, err = io.ReadFull(body, head)
		return objectHead{Object{Name: name, Size: info.Size, Revision: info.ETag}, head}, err
	})
	if err == nil && result.object.Revision == "" { // It is an empty object, or a directory.
		result.object, err = s.sendHeadRequest(ctx, name)
	}
	return result.object, result.head, err
}

// countRanges returns the number of requests for a read of byteCount bytes.
func countRanges(ctx context.Context, byteCount int) int {
	if source.IsPipelined(ctx) {
		return 1
	}
	return min(max(byteCount/minRangeBytes, 1), maxParallelRanges)
}

func (s *s3Store) ReadRange(ctx context.Context, object Object, buffer []byte, offset int64) error {
	count := countRanges(ctx, len(buffer))
	if count == 1 {
		return s.fetchRange(ctx, object, buffer, offset)
	}
	var requests errgroup.Group
	for index := range count {
		start, end := len(buffer)*index/count, len(buffer)*(index+1)/count
		requests.Go(func() error { return s.fetchRange(ctx, object, buffer[start:end], offset+int64(start)) })
	}
	return requests.Wait()
}

func (s *s3Store) fetchRange(ctx context.Context, object Object, buffer []byte, offset int64) error {
	within := source.Range{Start: offset, End: offset + int64(len(buffer))}
	hedgeBuffer, err := s.requestRange(ctx, object, within, func(body io.Reader, isHedge bool) ([]byte, error) {
		if isHedge {
			hedgeBuffer := make([]byte, len(buffer))
			_, err := io.ReadFull(body, hedgeBuffer)
			return hedgeBuffer, err
		}
		_, err := io.ReadFull(body, buffer)
		return nil, err
	})
	copy(buffer, hedgeBuffer)
	return err
}

func (s *s3Store) ScanRange(ctx context.Context, object Object, within source.Range, scan ScanFunc) ([]byte, error) {
	return s.requestRange(ctx, object, within, func(body io.Reader, _ bool) ([]byte, error) { return scan(body) })
}

// requestRange checks the response headers too, because some servers ignore If-Match or Range.
func (s *s3Store) requestRange(
	ctx context.Context, object Object, within source.Range, readBody func(body io.Reader, isHedge bool) ([]byte, error),
) ([]byte, error) {
	byteRange := fmt.Sprintf("%d-%d", within.Start, within.End-1)
	var options minio.GetObjectOptions
	options.Set("Range", "bytes="+byteRange)
	if object.Revision != "" {
		options.Set("If-Match", `"`+object.Revision+`"`)
	}
	return retryRequest(ctx, s, object, int(within.Length()), func(ctx context.Context, client attemptClient) ([]byte, error) {
		startTime := time.Now()
		body, info, header, err := client.GetObject(ctx, s.bucket, s.prefix+object.Name, options)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		if object.Revision != "" && info.ETag != object.Revision {
			return nil, newGoneError(object.Name)
		}
		if received := header.Get("Content-Range"); within.Start > 0 && !strings.HasPrefix(received, "bytes "+byteRange+"/") {
			return nil, problem.Errorf(problem.SourceUnavailable,
				"read %q: Content-Range is %.80q, expected bytes %s", object.Name, received, byteRange)
		}
		s.meter.openBodyCount.Add(1)
		defer s.meter.openBodyCount.Add(-1)
		result, err := readBody(meteredBody{body, client}, client.isHedge)
		if err == nil {
			s.meter.recordCompletion(within.Length(), startTime)
		}
		return result, err
	})
}

// ListDirectory resumes from a continuation token and not with start-after, because
// servers disagree on the order of "a/" and "a.mp4".
func (s *s3Store) ListDirectory(ctx context.Context, directory string, after Entry) iter.Seq2[Entry, error] {
	if directory != "" {
		directory += "/"
	}
	return func(yield func(Entry, error) bool) {
		for token := after.Position; ; {
			page, err := s.fetchListPage(ctx, directory, token)
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, name := range page.suffixes {
				object := page.objects[name]
				entry := Entry{Name: name, Size: object.Size, Revision: object.Revision, Position: token}
				// Uploads move listed names to later pages. There a name counts as listed only if it is earlier in both orders.
				wasListed := name <= after.Name &&
					(token == after.Position || strings.TrimSuffix(name, "/") <= strings.TrimSuffix(after.Name, "/"))
				if !wasListed && !yield(entry, nil) {
					return
				}
			}
			if token = page.nextToken; token == "" {
				return
			}
		}
	}
}

func (s *s3Store) FindSuffixes(ctx context.Context, stem string, _ []string) (suffixes []string, err error) {
	for page := (listPage{}); err == nil; {
		page, err = s.fetchListPage(ctx, stem+".", page.nextToken)
		for _, suffix := range page.suffixes {
			if !strings.HasSuffix(suffix, "/") {
				suffixes = append(suffixes, "."+suffix)
			}
		}
		if page.nextToken == "" {
			break
		}
	}
	return suffixes, err
}

type listPage struct {
	// suffixes holds the sorted keys and common prefixes, without the listed prefix.
	suffixes  []string
	objects   map[string]Object
	nextToken string
}

func (s *s3Store) fetchListPage(ctx context.Context, namePrefix, token string) (listPage, error) {
	prefix, object := s.prefix+namePrefix, Object{Name: namePrefix}
	if isPossible := s3utils.CheckValidObjectNamePrefix(prefix) == nil; !isPossible {
		return listPage{}, nil
	}
	return retryRequest(ctx, s, object, 0, func(ctx context.Context, client attemptClient) (page listPage, err error) {
		// The call that exposes page boundaries takes no context. The transport's timeouts end an abandoned one.
		var result minio.ListBucketV2Result
		done := make(chan error, 1)
		go func() {
			var err error
			result, err = client.ListObjectsV2(s.bucket, prefix, "", token, "/", listPageKeys)
			done <- err
		}()
		select {
		case err = <-done:
		case <-ctx.Done():
			return page, ctx.Err()
		}
		if isImpossibleName(err) {
			return page, nil
		}
		page.objects = map[string]Object{}
		for _, object := range result.Contents {
			suffix := strings.TrimPrefix(object.Key, prefix)
			page.suffixes = append(page.suffixes, suffix)
			page.objects[suffix] = Object{Size: object.Size, Revision: strings.Trim(object.ETag, `"`)}
		}
		for _, common := range result.CommonPrefixes {
			page.suffixes = append(page.suffixes, strings.TrimPrefix(common.Prefix, prefix))
		}
		slices.Sort(page.suffixes)
		if result.IsTruncated {
			page.nextToken = result.NextContinuationToken
		}
		return page, err
	})
}
