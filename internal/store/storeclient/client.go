package storeclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/hedge"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/upload"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// readTimeout bounds the retries of Lookup, Read and Get.
	readTimeout   = 8 * time.Second
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 100 * time.Millisecond
)

// Config configures a Client.
type Config struct {
	// Addresses lists one or more store nodes. The client learns the others from them.
	Addresses []string
	Transport rpc.Transport
	// Sealer is required only to publish or read sealed objects.
	Sealer Sealer
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// UsesCoordinator sends every object whole to one node, which writes its shards. The client then sends 1 byte for
	// each byte instead of 1.8. It is off because the store nodes move 4.2 bytes instead of 1.8. Turn it on if the
	// client's uplink is scarcer than the store's links. See journal/store-grants.md.
	UsesCoordinator bool
}

// Client is a connection to the store. It is safe for concurrent use.
type Client struct {
	config Config
	pool   *transport.Pool
	writer upload.Writer
	// ownDelay is the value of SetOwnDelay, in nanoseconds.
	ownDelay atomic.Int64

	lookupHedging *hedge.Policy
}

// New returns a client that connects in the background.
func New(config Config) (*Client, error) {
	if len(config.Addresses) == 0 {
		return nil, errors.New("no store address is configured")
	}
	for _, address := range config.Addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("store address %q is not HOST:PORT: %w", address, err)
		}
		if err := config.Transport.CheckAddress(address); err != nil {
			return nil, err
		}
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	pool := transport.NewPool(transport.Config{Addresses: config.Addresses, Transport: config.Transport, Logger: config.Logger})
	return &Client{
		config: config, pool: pool, writer: upload.Writer{Pool: pool, GetState: pool.GetMembership},
		lookupHedging: transport.NewHedgePolicy(),
	}, nil
}

// Close closes the connections. Watchers are closed separately.
func (c *Client) Close() { c.pool.Close() }

// GetPool returns the connections to the nodes.
func (c *Client) GetPool() *transport.Pool { return c.pool }

// GetEpoch is transport.Pool.GetEpoch.
func (c *Client) GetEpoch() uint64 { return c.pool.GetEpoch() }

// AfterEpoch is transport.Pool.AfterEpoch.
func (c *Client) AfterEpoch(epoch uint64, onEnd func()) (stop func() bool) {
	return c.pool.AfterEpoch(epoch, onEnd)
}

// Lookup returns the entry of key from one node. ErrNotFound is only a hint, since that node may lag.
func (c *Client) Lookup(ctx context.Context, key segment.Key) (model.Entry, error) {
	entry, _, err := c.lookupEntry(ctx, key, storepb.Operation_LOOKUP)
	return entry, err
}

// RefreshEntry returns the entry of key with its current placement.
func (c *Client) RefreshEntry(ctx context.Context, key segment.Key) (model.Entry, error) {
	entry, _, err := c.lookupEntry(ctx, key, storepb.Operation_REFRESH)
	return entry, err
}

// Get returns the object of key. It finds every object that was reported ready before the call.
func (c *Client) Get(ctx context.Context, key segment.Key) (Object, error) {
	entry, data, err := c.lookupEntry(ctx, key, storepb.Operation_GET)
	if err != nil {
		return Object{}, err
	}
	if len(data) > 0 && segment.ComputeDigest(data) == entry.Digest {
		return c.openObject(entry, data)
	}
	return c.Read(ctx, entry)
}

// Read returns the object of entry, even if its shards have moved since entry was obtained.
func (c *Client) Read(ctx context.Context, entry model.Entry) (Object, error) {
	// A timeout on the wait for grants would discard the shards that have arrived, just when the links are full.
	var retryDeadline time.Time
	// isLossConfirmed means that a lookup after a read with ErrDestroyed has returned the same placement.
	var isLossConfirmed bool
	backoff := wait.NewBackoff(minRetryDelay, maxRetryDelay)
	// A failure with a current placement may be due to this client's own links, so later attempts request a relay.
	for operation := storepb.Operation_REFRESH; ; operation = storepb.Operation_RELAY {
		if entry.Pack != nil && entry.Value == nil {
			return c.readPackedObject(ctx, entry)
		}
		data, err := c.pool.ReadObject(ctx, entry)
		if err == nil {
			return c.openObject(entry, data)
		}
		isDestroyed, revision := errors.Is(err, model.ErrDestroyed), entry.Revision
		if isDestroyed && !isLossConfirmed {
			err = fmt.Errorf("the shards of revision %d of %s are gone, and may have moved", revision, entry.Key)
		}
		if operation != storepb.Operation_RELAY {
			retryDeadline = time.Now().Add(readTimeout)
		} else if backoff.Sleep(ctx) != nil || time.Now().After(retryDeadline) {
			return Object{}, fmt.Errorf("%w: %w", err, cmp.Or(ctx.Err(), context.DeadlineExceeded))
		}
		var refreshError error
		if entry, data, refreshError = c.lookupEntry(ctx, entry.Key, operation); refreshError != nil {
			return Object{}, fmt.Errorf("%w: %w", err, refreshError)
		}
		isLossConfirmed = isDestroyed && entry.Revision == revision
		if len(data) > 0 && segment.ComputeDigest(data) == entry.Digest {
			return c.openObject(entry, data)
		}
	}
}

func (c *Client) openObject(entry model.Entry, stored []byte) (Object, error) {
	if !entry.IsSealed {
		return Object{Data: stored, Digest: entry.Digest, Epochs: entry.Epochs}, nil
	}
	if c.config.Sealer == nil {
		return Object{}, problem.Errorf(problem.WrongKey, "%s is sealed and no segment key is configured", entry.Key)
	}
	plaintext, err := c.config.Sealer.Open(entry.Key, stored)
	if err != nil {
		return Object{}, fmt.Errorf("unseal %s: %w", entry.Key, err)
	}
	return Object{Data: plaintext, Digest: segment.ComputeDigest(plaintext), IsSealed: true, Epochs: entry.Epochs}, nil
}
