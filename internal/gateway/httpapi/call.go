package httpapi

import (
	"context"
	"crypto/aes"
	"encoding/json"
	"math"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/credential/token"
	"github.com/dimora/playhead/internal/gateway/delivery"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/stage"
)

const (
	maxSessionNameBytes = 128
	maxTitleIDBytes     = len("~XX") * segment.MaxTitleNameBytes
	// publicScope is the scope of the sessions without a token. No title or directory has that name.
	publicScope = "/"
)

// ErrIsolated fails the requests that need another node while the gateway is cut off from the store.
var ErrIsolated = problem.Errorf(problem.Busy, "this gateway is cut off from the store: try another gateway")

// Header values that all responses share.
var (
	contentTypeJSON = []string{"application/json"}
	cacheNever      = []string{"no-store"}
)

// call is one authenticated request.
type call struct {
	writer  http.ResponseWriter
	request *http.Request
	query   url.Values
	grant   token.Grant
	public  token.Directories
	// tokenErr is why the call has no grant.
	tokenErr error
	titleID  string
	// requestedTitleID is set even if the grant does not allow the title.
	requestedTitleID string
	version          segment.TitleVersion
	epoch            segment.Epoch
	session          sessions.ID
	// deliveryKey is nil unless the path names a ciphertext or its key.
	deliveryKey *[aes.BlockSize]byte
	// hasPlayed and isStockPlayer describe the viewer of the session.
	hasPlayed, isStockPlayer bool

	// recorder is the value of writer.
	recorder responseRecorder

	cluster context.Context
	ctx     context.Context
	cancel  context.CancelCauseFunc
	// timer ends ctx at getTimeout after startedAt. A proxy relies on that.
	startedAt time.Time
	timer     *time.Timer
	timeout   time.Duration
	// heldAt is zero unless the request has waited for a segment to become ready.
	heldAt time.Time
	trace  stage.Trace
	// retryDelay is the time for which the response tells a session to wait for admission.
	retryDelay time.Duration
	// releaseDemand ends the demand of a held request.
	releaseDemand func(sessions.Outcome)
	// need is set by trackNeed, and linkSlot by waitForLink until the response starts.
	need     *needTracker
	linkSlot *delivery.LinkSlot
}

// literalQueryBytes matches the bytes that browsers send as they are, and for which url.ParseQuery drops a parameter.
var literalQueryBytes = regexp.MustCompile(`;|%([0-9A-Fa-f]{2})?`)

// parseQuery reads a semicolon, and a percent sign that starts no escape, as themselves.
func parseQuery(text string) url.Values {
	query, err := url.ParseQuery(text)
	if err != nil {
		query, _ = url.ParseQuery(literalQueryBytes.ReplaceAllStringFunc(text, func(match string) string {
			if len(match) > 1 {
				return match
			}
			return url.QueryEscape(match)
		}))
	}
	return query
}

// selectTitle sets titleID if the grant allows it. It refuses an overlong id, which caches would otherwise retain.
func (c *call) selectTitle(id string) error {
	if c.requestedTitleID = id; !c.grant.AllowsTitle(id) && !c.public.ContainsTitle(id) {
		return c.refuseAccess("the token does not cover title %.200q", id)
	}
	if len(id) > maxTitleIDBytes {
		return problem.Errorf(problem.TitleNotFound, "title ID %.80q has %d bytes, expected at most %d", id, len(id), maxTitleIDBytes)
	}
	c.titleID = id
	return nil
}

// selectSession sets session if name is valid. An empty name selects no session.
func (c *call) selectSession(name string) error {
	if len(name) > maxSessionNameBytes || strings.ContainsFunc(name, func(char rune) bool { return char < ' ' }) {
		return problem.Errorf(codeInvalidRequest,
			"session ID %.40q has more than %d bytes or a control character", name, maxSessionNameBytes)
	}
	c.session.Scope, c.session.Name = c.grant.TitleID+c.grant.Directories.String(), name
	if c.tokenErr != nil {
		c.session.Scope = publicScope
	}
	c.session.IsPlayer = c.query.Has(playerParameter)
	return nil
}

func (c *call) writeJSON(document any) error {
	header := c.writer.Header()
	header["Content-Type"], header["Cache-Control"] = contentTypeJSON, cacheNever
	return json.NewEncoder(c.writer).Encode(document)
}

// convertToSeconds returns exactly the number that convertFromSeconds was given, up to nanosecond precision.
func convertToSeconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Second)
}

// convertFromSeconds returns the lesser of seconds, which is not negative, and limit.
func convertFromSeconds(seconds float64, limit time.Duration) time.Duration {
	return time.Duration(math.Round(min(seconds*float64(time.Second), float64(limit))))
}
