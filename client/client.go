// Package client is the Go client of a playhead gateway, and defines the JSON
// documents of its API.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

// Client calls a gateway. It is safe for concurrent use. It never retries, except on another gateway.
type Client struct {
	// BaseURL is the root of the gateway, such as "http://127.0.0.1:8080" or "https://example.com/video".
	BaseURL string
	// FallbackURLs lists the other gateways of the cluster. A call moves after a broken connection, an isolated response,
	// a busy must window, DemandResult.PrefersOtherGateway, or 0.75 s of silence while another gateway answers. Each Client
	// tries the others in its own random order. Later calls start at the gateway that has answered.
	// Without FallbackURLs, a proxy or a custom Transport, each address of the host of BaseURL counts as a gateway.
	FallbackURLs []string
	// Token, if set, is sent as a bearer token.
	Token string
	// HTTPClient defaults to http.DefaultClient.
	HTTPClient *http.Client

	// leftGateways has a bit for each gateway that a call has left, by its index modulo 32.
	leftGateways uint32 //nolint:modernize // As for gatewayIndex.
	// orderSeed is 0 until listUncalledGateways draws it.
	orderSeed uint32 //nolint:modernize // As for gatewayIndex.
	// gatewayIndex selects an element of listGateways.
	gatewayIndex int32 //nolint:modernize // With an atomic.Int32, go vet would reject the programs that copy a Client.
}

// ListOptions selects a page of titles. The zero value selects the first page.
type ListOptions struct {
	Limit  int
	Cursor string
	// Name looks up the one title at this path within the source.
	Name string
	// Directory selects what is directly in this directory. "/" is the root.
	Directory string
	// Query selects the titles, at any depth in Directory, whose path contains all of its words.
	Query string
	// ListingID is a random text of up to 64 bytes for one walk of directories. Each page of Directory
	// then shows what it held after the walk began, or fails if it cannot be read.
	ListingID string
}

// ListTitles returns one page of titles.
func (c *Client) ListTitles(ctx context.Context, options ListOptions) (*TitleList, error) {
	query := url.Values{"cursor": {options.Cursor}, "name": {options.Name}, "q": {options.Query}}
	if options.Directory != "" {
		query.Set("directory", options.Directory)
	}
	if options.ListingID != "" {
		query.Set("listing_id", options.ListingID)
	}
	if options.Limit != 0 {
		query.Set("limit", strconv.Itoa(options.Limit))
	}
	return fetchJSON[TitleList](ctx, c, http.MethodGet, "/v1/titles?"+query.Encode(), nil)
}

// GetTitle describes the current version of a title, and waits for its probe if necessary.
func (c *Client) GetTitle(ctx context.Context, id string) (*Title, error) {
	return fetchJSON[Title](ctx, c, http.MethodGet, "/v1/titles/"+url.PathEscape(id), nil)
}

// GetSessionTitle is GetTitle for a session. If that has played, its probe precedes those of newcomers under overload.
func (c *Client) GetSessionTitle(ctx context.Context, id, sessionID string) (*Title, error) {
	return fetchJSON[Title](ctx, c, http.MethodGet, "/v1/titles/"+url.PathEscape(id)+"?session="+url.QueryEscape(sessionID), nil)
}

// GetTimeline returns which segments of a title are ready, being encoded and demanded.
func (c *Client) GetTimeline(ctx context.Context, id string) (*Timeline, error) {
	return fetchJSON[Timeline](ctx, c, http.MethodGet, "/v1/titles/"+url.PathEscape(id)+"/timeline", nil)
}

// PutDemand replaces the demand of a session.
func (c *Client) PutDemand(ctx context.Context, sessionID string, demand Demand) (*DemandResult, error) {
	body, err := json.Marshal(demand)
	if err != nil {
		return nil, fmt.Errorf("encode demand: %w", err)
	}
	return fetchJSON[DemandResult](ctx, c, http.MethodPut, "/v1/sessions/"+url.PathEscape(sessionID)+"/demand", body)
}

// DeleteSession withdraws the demand of a session. It also tries the gateways that calls have left, for up to 0.6 s.
func (c *Client) DeleteSession(ctx context.Context, sessionID string) error {
	deleteFrom := func(ctx context.Context, target gateway) (struct{}, error) {
		response, err := c.sendRequest(ctx, target, http.MethodDelete, "/v1/sessions/"+url.PathEscape(sessionID), nil, "")
		if err != nil {
			return struct{}{}, err
		}
		return struct{}{}, response.Body.Close()
	}
	leftContext, cancel := context.WithTimeout(ctx, healthCheckTimeout)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	gateways := c.listGateways(ctx)
	for index, target := range gateways {
		if atomic.LoadUint32(&c.leftGateways)>>(index%32)&1 != 0 && index != int(atomic.LoadInt32(&c.gatewayIndex))%len(gateways) {
			group.Go(func() { _, _ = deleteFrom(leftContext, target) })
		}
	}
	_, err := callWithFailover(ctx, c, deleteFrom)
	return err
}

// GetStatus returns the state of the cluster.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return fetchJSON[Status](ctx, c, http.MethodGet, "/v1/status", nil)
}

// ExplainPosition returns the scheduling state of each track's segment at one position of a title.
func (c *Client) ExplainPosition(ctx context.Context, id string, positionSeconds float64) (*Explanation, error) {
	query := url.Values{"title": {id}, "position_s": {strconv.FormatFloat(positionSeconds, 'f', -1, 64)}}
	return fetchJSON[Explanation](ctx, c, http.MethodGet, "/v1/explain?"+query.Encode(), nil)
}

// sendRequest returns a successful response, whose body the caller closes.
func (c *Client) sendRequest(
	ctx context.Context, target gateway, method, path string, body []byte, byteRange string,
) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(target.baseURL, "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if byteRange != "" {
		request.Header.Set("Range", byteRange)
	}
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	response, err := c.getHTTPClient(target).Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		defer response.Body.Close()
		return nil, readProblem(response)
	}
	if hasProgress, isWatched := ctx.Value(progressKey{}).(*atomic.Bool); isWatched {
		response.Body = progressReader{ReadCloser: response.Body, hasProgress: hasProgress}
	}
	return response, nil
}

func fetchJSON[Document any](ctx context.Context, c *Client, method, path string, body []byte) (*Document, error) {
	return callWithFailover(ctx, c, func(ctx context.Context, target gateway) (*Document, error) {
		return fetchJSONFrom[Document](ctx, c, target, method, path, body)
	})
}

func fetchJSONFrom[Document any](
	ctx context.Context, c *Client, target gateway, method, path string, body []byte,
) (*Document, error) {
	response, err := c.sendRequest(ctx, target, method, path, body, "")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	document := new(Document)
	encoded, err := io.ReadAll(response.Body)
	if err == nil {
		err = json.Unmarshal(encoded, document)
	}
	if err != nil {
		return nil, fmt.Errorf("read the response to %s %s: %w", method, path, err)
	}
	return document, nil
}
