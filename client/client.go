// Package client saves, reads and deletes files in a Smalti cluster.
//
//	store, err := client.New(client.Config{Addresses: []string{"127.0.0.1:9333"}})
//	...
//	defer store.Close()
//	info, err := store.Upload(ctx, photo, client.Attributes{Name: "cat.jpg"})
//	...
//	file, err := store.Get(ctx, info.ID)
//
// A Client hedges each call across metadata nodes or replicas, and retries it
// while the cluster is unavailable, so the failure of a node is not an error.
// Share one Client: concurrent calls are batched on its connections.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/dial"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// DefaultRetryTimeout is the default of Config.RetryTimeout.
	DefaultRetryTimeout = 10 * time.Second

	memberRefreshInterval = 10 * time.Second
	// minPutHedgeDelay is above a routine fsync stall, because a hedged upload
	// costs the cluster a second round of replication.
	minPutHedgeDelay = 30 * time.Millisecond
	// overloadHedgeDelay is above the latency at which the limiter holds an overloaded cluster.
	overloadHedgeDelay = targetLatency * 7 / 5
)

// Config configures a Client. Only Addresses is required.
type Config struct {
	// Addresses lists metadata nodes as host:port. The client learns the others
	// from any that answers.
	Addresses []string
	// Token is the API token. Reads need none.
	Token string
	// TLS is nil for a cluster without TLS.
	TLS *tls.Config
	// RetryTimeout is how long after its first failure a call is retried.
	RetryTimeout time.Duration
	// QueueTimeout is how long a small upload or a read is queued in an overload, before it
	// fails with ErrOverloaded. The default is RetryTimeout.
	QueueTimeout time.Duration
	// SpoolLimit bounds the total bytes of the temporary files from which long streams are
	// sent again (see Upload). 0 means no limit, and a negative value no files.
	SpoolLimit int64
	// LocalAddress, unless nil, is the source address of connections.
	LocalAddress net.Addr
	// HTTPOnly moves the content of small files over HTTP/1.1 too, so that they
	// appear in HTTP traces. It is off because multiplexed frames are faster and
	// are hedged within milliseconds (journal/client-transport.md).
	HTTPOnly bool
}

// Attributes are stored with a file, and returned with it. All are optional. The cluster repairs
// a value that a header cannot hold, and the FileInfo of the upload has the result.
type Attributes struct {
	Name        string
	ContentType string
	// Timestamp, unless zero or in the future, replaces the time of the upload. It is returned as FileInfo.ModifiedAt.
	Timestamp time.Time
}

// getUnixTimestamp returns 0 for the time of the upload.
func (a *Attributes) getUnixTimestamp() int64 { return max(a.Timestamp.Unix(), 0) }

// FileInfo describes a saved file.
type FileInfo struct {
	ID string
	Attributes
	Size int64
	// ETag is the CRC-32C of the content in 8 hex digits, without quotes.
	ETag string
	// ModifiedAt is when the file was uploaded, to the second.
	ModifiedAt time.Time
	// CacheControl, in the result of a read, is the header that the file's collection requires of a proxy, or empty.
	CacheControl string
}

func formatETag(checksum uint32) string { return fmt.Sprintf("%08x", checksum) }

func newFileInfo(id string, info *protocol.FileInfo) FileInfo {
	if encoded := info.GetSeparateId(); encoded != nil {
		separateID, _ := encoded.Decode() // The server has encoded a valid id.
		id = separateID.String()
	}
	return FileInfo{
		ID:           id,
		Attributes:   Attributes{Name: info.GetName(), ContentType: info.GetContentType()},
		Size:         int64(info.GetSize()),
		ETag:         formatETag(info.GetChecksum()),
		ModifiedAt:   time.Unix(info.GetModifiedAtUnix(), 0),
		CacheControl: info.GetCacheControl(),
	}
}

// Client is safe for concurrent use.
type Client struct {
	*core
	*assigner
	class     assignClass
	readToken string
	isScan    bool
	// hasNoRetryTimeout overrides config.RetryTimeout, which all views share.
	hasNoRetryTimeout bool
}

// core is what a client and its views share.
type core struct {
	config   Config
	pool     *rpc.Pool
	metadata *rpc.Group

	token     atomic.Pointer[string]
	assigners assignerCache
	locations locationCache
	locator   locator
	abandoned abandonedSet
	outages   *outageGuard // nil without ServeRemoteCallers.
	breakers  [callKindCount]breaker

	// assignChannels is per client, because a channel must not cross synctest bubbles.
	assignChannels sync.Pool

	connections connectionPool
	readSizes   sizePredictor
	spoolBudget spoolBudget
	photoHedger photoHedger
	// One photo fills a new window, and small uploads cannot wait as long.
	putWindow, photoWindow sendWindow

	putHedger, getHedger, removeHedger   rpc.Hedger
	putLimiter, photoLimiter, getLimiter limiter
	// These limit the attempts whose dependency is failing, which would otherwise take every slot of the others.
	failingGetLimiter, failingPutLimiter limiter
	failingPutWindow                     sendWindow

	// ctx ends at Close, and bounds the work that no caller owns.
	ctx    context.Context
	cancel context.CancelFunc
}

// New returns a client. It connects in the background.
func New(config Config) (*Client, error) {
	if len(config.Addresses) == 0 {
		return nil, errors.New("Config.Addresses is empty: expected host:port of a metadata node")
	}
	config.Addresses = slices.Clone(config.Addresses)
	for index, text := range config.Addresses {
		address, isSecure := strings.CutPrefix(strings.ToLower(strings.TrimSpace(text)), "https://")
		address = strings.TrimSuffix(strings.TrimPrefix(address, "http://"), "/")
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("expected host:port of a metadata node: %w", err)
		}
		if isSecure && config.TLS == nil {
			config.TLS = &tls.Config{}
		}
		config.Addresses[index] = address
	}
	config.Token = strings.TrimSpace(config.Token)
	config.RetryTimeout = cmp.Or(config.RetryTimeout, DefaultRetryTimeout)
	hasQueueTimeout := config.QueueTimeout != 0
	config.QueueTimeout = cmp.Or(config.QueueTimeout, config.RetryTimeout)

	c := (&Client{core: &core{config: config, pool: rpc.NewPool(rpc.Dialer{
		Seeds: config.Addresses, Token: config.Token, TLS: config.TLS, LocalAddress: config.LocalAddress, Link: new(dial.Link),
	})}}).withClass(assignClass{})
	c.token.Store(&config.Token)
	c.connections.tls, c.spoolBudget.limitBytes = config.TLS, config.SpoolLimit
	c.connections.localAddress = config.LocalAddress
	c.metadata = rpc.NewGroup(c.pool, config.Addresses)
	c.putWindow.hasFixedTimeout, c.photoWindow.hasFixedTimeout = hasQueueTimeout, hasQueueTimeout
	c.putWindow.link, c.photoWindow.link = c.pool.GetLink(), c.pool.GetLink()
	c.failingPutWindow.hasFixedTimeout, c.failingPutWindow.link = hasQueueTimeout, c.pool.GetLink()
	c.failingGetLimiter.periodStart, c.failingPutLimiter.periodStart = time.Now(), time.Now() // They start at minConcurrency.
	c.abandoned.closing, c.abandoned.files = make(chan struct{}), map[uint64]struct{}{}
	c.putLimiter.competitor, c.getLimiter.competitor = &c.getLimiter, &c.putLimiter
	c.putHedger.MinDelay, c.putHedger.BudgetLatency = minPutHedgeDelay, 2*minPutHedgeDelay
	for _, hedger := range []*rpc.Hedger{&c.putHedger, &c.getHedger, &c.removeHedger} {
		hedger.OverloadDelay = overloadHedgeDelay
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	go c.followMembers()
	go c.followServers()
	return c, nil
}

// Close finishes deleting the ids that Upload has abandoned, and closes the
// connections. Calls in progress fail.
func (c *Client) Close() error {
	c.abandoned.close()
	c.cancel()
	c.pool.Close()
	c.connections.close()
	return nil
}

// SetToken replaces Config.Token for all later calls. A node closes a connection when its token expires or is revoked.
func (c *Client) SetToken(token string) {
	token = strings.TrimSpace(token)
	c.token.Store(&token)
	c.pool.SetToken(token)
}

// MetadataNodes is for the packages of this module, which alone can use its result.
func (c *Client) MetadataNodes() *rpc.Group { return c.metadata }

// followMembers keeps the configured addresses beside the reported ones, which
// may not be reachable from here.
func (c *Client) followMembers() {
	// Until a node has answered, the failure of the configured ones would fail every call.
	delay := minServerPollInterval
	for {
		if response, err := protocol.Members.CallAny(c.ctx, c.metadata, &protocol.Empty{}); err == nil {
			delay = memberRefreshInterval
			addresses := slices.Concat(c.config.Addresses, response.Members)
			slices.Sort(addresses)
			c.metadata.SetAddresses(slices.Compact(addresses))
		}
		select {
		case <-time.After(delay):
		case <-c.ctx.Done():
			return
		}
	}
}
