package client

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"
)

// ErrDigestMismatch means that the SHA-256 of a segment's body differs from its ETag.
var ErrDigestMismatch = errors.New("segment digest mismatch")

// maxPreallocatedBytes bounds the allocation that a Content-Length header alone can cause.
const maxPreallocatedBytes = 64 << 20

// SegmentRequest selects a segment.
type SegmentRequest struct {
	// URL is a result of Track.FormatSegmentURL, or Track.InitURL.
	URL string
	// SessionID is empty for a request outside any session, which is must demand within the client's quota.
	SessionID string
	// CMCD, if set, is a CTA-5004 key list such as "bl=12000,su".
	CMCD string
	// PrefixBytes, if positive, requests only that many first bytes. Segment.Digest is then the ETag, which cannot be verified.
	PrefixBytes int
	// DiscardRest, with PrefixBytes, requests the whole segment, and must read the bytes after the prefix. It is for load tests.
	DiscardRest func(io.Reader) error
	// Buffer is optional memory for Segment.Data to reuse.
	Buffer []byte
}

// Segment is a verified segment.
type Segment struct {
	Data   []byte
	Digest [sha256.Size]byte
	// Size is the length of the whole segment.
	Size int64
	// WasCold reports whether the request waited for an encode, and EncodeWait for how long.
	WasCold    bool
	EncodeWait time.Duration
}

// GetSegment downloads a segment and verifies its digest. The gateway holds the
// request until the segment is ready, or fails it with code "busy" within 8 s. For the
// session of a stock player, which has fetched a playlist and states no demand, that is 90 s.
func (c *Client) GetSegment(ctx context.Context, request SegmentRequest) (Segment, error) {
	return callWithFailover(ctx, c, func(ctx context.Context, target gateway) (Segment, error) {
		return c.getSegmentFrom(ctx, target, request)
	})
}

func (c *Client) getSegmentFrom(ctx context.Context, target gateway, request SegmentRequest) (Segment, error) {
	query := url.Values{}
	if request.SessionID != "" {
		query.Set("session", request.SessionID)
	}
	if request.CMCD != "" {
		query.Set("CMCD", request.CMCD)
	}
	var byteRange string
	if request.PrefixBytes > 0 && request.DiscardRest == nil {
		byteRange = "bytes=0-" + strconv.Itoa(request.PrefixBytes-1)
	}
	requestURI := strings.TrimSuffix(trimPathPrefix(request.URL)+"?"+query.Encode(), "?")
	response, err := c.sendRequest(ctx, target, http.MethodGet, requestURI, nil, byteRange)
	if err != nil {
		return Segment{}, err
	}
	defer response.Body.Close()
	segment, err := readSegment(response, request)
	if err != nil {
		return Segment{}, fmt.Errorf("read segment %s: %w", request.URL, err)
	}
	tag := response.Header.Get("ETag")
	statedDigest, err := hex.DecodeString(strings.Trim(tag, `"`))
	if request.PrefixBytes > 0 && len(segment.Data) == request.PrefixBytes {
		copy(segment.Digest[:], statedDigest)
	} else {
		segment.Digest = sha256.Sum256(segment.Data)
	}
	if err != nil || !bytes.Equal(statedDigest, segment.Digest[:]) {
		return Segment{}, fmt.Errorf("%w: %s has SHA-256 %x and ETag %s", ErrDigestMismatch, request.URL, segment.Digest, tag)
	}
	if milliseconds, isCold := strings.CutPrefix(response.Header.Get("Server-Timing"), "encode-wait;dur="); isCold {
		segment.WasCold = true
		segment.EncodeWait, _ = time.ParseDuration(milliseconds + "ms")
	}
	return segment, nil
}

// readSegment sets Segment.Data and Segment.Size.
func readSegment(response *http.Response, request SegmentRequest) (Segment, error) {
	limitBytes := int64(math.MaxInt64)
	if request.PrefixBytes > 0 && request.DiscardRest != nil {
		limitBytes = int64(request.PrefixBytes)
	}
	body := bytes.NewBuffer(request.Buffer[:0])
	body.Grow(int(min(response.ContentLength, limitBytes, maxPreallocatedBytes)) + bytes.MinRead)
	size, err := body.ReadFrom(io.LimitReader(response.Body, limitBytes))
	if err == nil && size == limitBytes {
		size, err = response.ContentLength, request.DiscardRest(response.Body)
	} else if _, total, isRange := strings.Cut(response.Header.Get("Content-Range"), "/"); isRange {
		size, _ = strconv.ParseInt(total, 10, 64) // It stays 0 if a proxy does not know it.
	}
	return Segment{Data: body.Bytes(), Size: size}, err
}

// GetSegmentDurations returns the duration of each segment of track, from its media playlist.
func (c *Client) GetSegmentDurations(ctx context.Context, track Track) ([]time.Duration, error) {
	return callWithFailover(ctx, c, func(ctx context.Context, target gateway) ([]time.Duration, error) {
		return c.getSegmentDurationsFrom(ctx, target, track)
	})
}

func (c *Client) getSegmentDurationsFrom(ctx context.Context, target gateway, track Track) ([]time.Duration, error) {
	playlistPath := path.Dir(trimPathPrefix(track.SegmentURLTemplate)) + "/playlist.m3u8"
	response, err := c.sendRequest(ctx, target, http.MethodGet, playlistPath, nil, "")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var durations []time.Duration
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		if text, isDuration := strings.CutPrefix(lines.Text(), "#EXTINF:"); isDuration {
			duration, err := time.ParseDuration(strings.TrimSuffix(text, ",") + "s")
			if err != nil {
				return nil, fmt.Errorf("parse the playlist of track %s: %w", track.Name, err)
			}
			durations = append(durations, duration)
		}
	}
	return durations, lines.Err()
}

// trimPathPrefix removes a proxy's prefix from a URL of a Title. The base URL of each gateway has its own.
func trimPathPrefix(titleURL string) string {
	return titleURL[max(strings.LastIndex(titleURL, "/v1/titles/"), 0):]
}
