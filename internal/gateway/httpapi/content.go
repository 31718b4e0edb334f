package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/gateway/coalesce"
	"github.com/dimora/playhead/internal/gateway/longpoll"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// Header values that all segment responses share.
var (
	cachePublicly  = []string{"public, max-age=31536000, immutable"}
	cachePrivately = []string{"private, max-age=31536000, immutable"}
	acceptRanges   = []string{"bytes"}
	contentTypes   = [...][]string{
		segment.KindVideo: {"video/mp4"}, segment.KindAudio: {"audio/mp4"}, segment.KindSubtitles: {"text/vtt; charset=utf-8"},
	}
)

// overBudgetError means that a response was not started, because its body does not fit the send budget.
type overBudgetError struct{ byteCount int64 }

func (overBudgetError) Error() string { return "the send budget is exhausted" }

// handleWithinBudget calls handle until its response fits the send budget. It holds no body while it waits.
func (s *server) handleWithinBudget(c *call, handle func(*server, *call) error) error {
	for {
		err := handle(s, c)
		overBudget, isOverBudget := errors.AsType[overBudgetError](err)
		if !isOverBudget {
			return err
		}
		if s.SendBudget.WaitForCapacity(c.getContext(), overBudget.byteCount) != nil {
			return problem.Errorf(problem.Busy, "the gateway is already sending %d bytes, near its limit", s.SendBudget.CountBytes())
		}
	}
}

// approveDelivery makes the last checks before an object of the call's version is sent, and records the use of that version.
// A proxy's cache hit passes through it too.
func (s *server) approveDelivery(c *call, isSealed bool, epochs segment.EpochRange) error {
	if err := s.View.CheckEpoch(c.epoch, epochs); err != nil {
		return err
	} else if err := s.Titles.CheckSealing(c.getContext, c.titleID, c.version, isSealed); err != nil {
		return err
	}
	title := s.View.AcquireTitle(c.titleID, c.version)
	defer title.Release()
	title.MarkServed(c.version)
	return nil
}

// writeObject sends a verified object, with the range and conditional behaviour of RFC 9110.
func (s *server) writeObject(c *call, key segment.Key, object *storeview.Object) error {
	if err := s.approveDelivery(c, object.IsSealed, object.Epochs); err != nil {
		return err
	} else if c.deliveryKey != nil {
		if object, err = s.encryptObject(c, key.Index, object); err != nil {
			return err
		}
	}
	// A response to a slow client keeps its object in memory after the cache has evicted it.
	transfer := s.SendBudget.StartTransfer(object.Data)
	if transfer == nil {
		return overBudgetError{byteCount: int64(len(object.Data))}
	}
	isWritten := false // After a failed write, HTTP/2 can still be reading the body.
	defer func() {
		if s.SendBudget.EndTransfer(transfer); isWritten {
			object.Recycle()
		}
	}()
	openRequest := longpoll.StartResponse(c.request)
	s.SendBudget.SetConnection(transfer, coalesce.GetConnection(openRequest), c.trackResponse())

	header := c.writer.Header()
	header["Content-Type"], header["Accept-Ranges"] = contentTypes[key.Track.Kind()], acceptRanges
	header["Etag"], header["Repr-Digest"] = object.ETag, object.ReprDigest
	header["Cache-Control"] = s.selectCacheControl(c, object.IsSealed)
	if asked := c.request.Header; asked["Range"] == nil && asked["If-None-Match"] == nil && asked["If-Match"] == nil {
		// http.ServeContent would copy the body through a 32 KB buffer, with one system call for each part.
		header["Content-Length"] = object.ContentLength
		isWritten = coalesce.WriteBody(c.writer, openRequest, object.Data) == nil
	} else if requested := parsePlainRange(c.request); requested.Length > 0 && requested.Offset < object.Size {
		end := min(requested.Offset+requested.Length, object.Size)
		header["Content-Range"] = []string{fmt.Sprintf("bytes %d-%d/%d", requested.Offset, end-1, object.Size)}
		header["Content-Length"] = []string{strconv.Itoa(end - requested.Offset)}
		c.writer.WriteHeader(http.StatusPartialContent)
		_ = coalesce.WriteBody(c.writer, openRequest, object.Data[requested.Offset-object.Offset:end-object.Offset])
	} else if err := serveConditionally(c, object); err != nil {
		return err
	}
	s.counters.segmentsServed.Add(1)
	return nil
}

// parsePlainRange returns the range of an unconditional GET with "Range: bytes=FIRST-LAST", or else the zero value.
func parsePlainRange(request *http.Request) storeview.ByteRange {
	header := request.Header
	if len(header["Range"]) != 1 || request.Method != http.MethodGet ||
		header["If-Range"] != nil || header["If-Match"] != nil || header["If-None-Match"] != nil {
		return storeview.ByteRange{}
	}
	bounds, hasUnit := strings.CutPrefix(header["Range"][0], "bytes=")
	firstText, lastText, _ := strings.Cut(bounds, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 30)
	last, lastErr := strconv.ParseUint(lastText, 10, 30)
	if !hasUnit || firstErr != nil || lastErr != nil || last < first {
		return storeview.ByteRange{}
	}
	return storeview.ByteRange{Offset: int(first), Length: int(last - first + 1)}
}

var (
	emptySuffixPattern = regexp.MustCompile(`^\s*-0+\s*$`)
	// longPositionPattern matches the positions that may not fit into an int64.
	longPositionPattern = regexp.MustCompile(`[1-9]\d{18,}`)
)

// normalizeRanges returns the Range header for http.ServeContent, which departs from RFC 9110. That ignores Range with another
// method or unit, accepts the unit in any case and positions of any length, and makes an empty suffix unsatisfiable.
func normalizeRanges(request *http.Request, contentLength string) string {
	list, hasUnit := strings.CutPrefix(strings.ToLower(request.Header.Get("Range")), "bytes=")
	if request.Method != http.MethodGet || !hasUnit {
		return ""
	}
	ranges := strings.Split(longPositionPattern.ReplaceAllString(list, strconv.Itoa(math.MaxInt64)), ",")
	for offset, text := range ranges {
		ranges[offset] = emptySuffixPattern.ReplaceAllString(text, contentLength+"-")
	}
	return "bytes=" + strings.Join(ranges, ",")
}

func serveConditionally(c *call, object *storeview.Object) error {
	header := c.request.Header
	for _, name := range []string{"If-Match", "If-None-Match"} {
		header.Set(name, strings.Join(header[name], ",")) // http.ServeContent reads only the first line.
	}
	header.Set("Range", normalizeRanges(c.request, object.ContentLength[0]))
	interceptor := &errorInterceptor{ResponseWriter: c.writer}
	http.ServeContent(interceptor, c.request, "", time.Time{}, bytes.NewReader(object.Data))
	if interceptor.errorStatus == 0 {
		return nil
	}
	c.writer.Header().Del("Repr-Digest")
	if interceptor.errorStatus == http.StatusPreconditionFailed {
		return problem.Errorf(codePreconditionFailed, "If-Match does not list the ETag %s", object.ETag[0])
	}
	return problem.Errorf(codeRangeNotSatisfiable,
		"Range %.80q selects no part of %d bytes", c.request.Header.Get("Range"), len(object.Data))
}

// errorInterceptor discards an error response, so that a problem document can replace it.
type errorInterceptor struct {
	http.ResponseWriter
	errorStatus int
}

func (w *errorInterceptor) WriteHeader(status int) {
	if status >= http.StatusBadRequest {
		w.errorStatus = status
		return
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *errorInterceptor) Write(data []byte) (int, error) {
	if w.errorStatus != 0 {
		return len(data), nil
	}
	return w.ResponseWriter.Write(data)
}
