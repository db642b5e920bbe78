// Package proxy reads and deletes files of a SeaweedFS cluster, through its HTTP API. Only the cookie of an empty file needs gRPC.
package proxy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/dial"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	dialTimeout = time.Second
	// replyTimeout bounds the wait for the headers of one server.
	replyTimeout = 3 * time.Second
	// locationLifetime bounds how long reads miss a new replica. One that is gone is noticed at once.
	locationLifetime   = time.Minute
	maxIdleConnections = 64
	maxReplySize       = 64 << 10
)

// ErrUnknownVolume proves no absence: a master forgets a volume while its servers are down and after
// each election, and after a restart even the highest id that it has issued.
var ErrUnknownVolume = errors.New("the master knows no server of it")

// Client is safe for concurrent use. Its methods take the URLs of the masters, and return errors with an rpc.Code.
type Client struct {
	http, grpc  *http.Client
	indexCopies *semaphore.Weighted

	mutex     sync.Mutex
	locations map[uint32]locations
	// grpcAddresses is keyed by the URL of a server.
	grpcAddresses map[string]string
	emptyOffsets  map[emptyNeedle]int64
}

// locations are the URLs of the servers of a volume.
type locations struct {
	servers   []string
	expiresAt time.Time
}

// New returns a client, which the caller closes.
func New() *Client {
	return &Client{
		locations: map[uint32]locations{}, grpcAddresses: map[string]string{}, emptyOffsets: map[emptyNeedle]int64{},
		grpc: newGRPCClient(), indexCopies: semaphore.NewWeighted(maxIndexCopyCount),
		http: &http.Client{Transport: &http.Transport{
			DialContext: (&dial.Dialer{Timeout: dialTimeout}).DialContext, TLSHandshakeTimeout: replyTimeout, ResponseHeaderTimeout: replyTimeout,
			DisableCompression: true, MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: locationLifetime,
		}},
	}
}

// Close closes the idle connections.
func (c *Client) Close() {
	c.http.CloseIdleConnections()
	c.grpc.CloseIdleConnections()
}

func (c *Client) send(ctx context.Context, method, url string, header http.Header) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return nil, err
	}
	if header != nil {
		request.Header = header
	}
	return c.http.Do(request)
}

// reply is a response that has been read.
type reply struct {
	status int
	header http.Header
	body   []byte
}

// call sends a request whose reply is short.
func (c *Client) call(ctx context.Context, method, url string, header http.Header) (reply, error) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	response, err := c.send(ctx, method, url, header)
	if err != nil {
		return reply{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxReplySize))
	return reply{response.StatusCode, response.Header, body}, err
}

// placement is a master's answer for one file.
type placement struct {
	servers []string
	// writeHeader has the token for a delete of the file, if the cluster requires one.
	writeHeader http.Header
}

// lookUp asks the masters for the servers of a file, and caches them.
func (c *Client) lookUp(ctx context.Context, masters []string, needle fileid.Needle) (placement, error) {
	ask := func(master string) (placement, error) { return c.askMaster(ctx, master, needle) }
	found, failures := callHedged(rotateURLs(masters, uint64(needle.Volume)), ask, func(placement) {})
	if len(found.servers) == 0 {
		return found, rpc.Errorf(rpc.Unavailable, "look up volume %d at the old cluster: %w", needle.Volume, errors.Join(failures...))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.locations[needle.Volume] = locations{found.servers, time.Now().Add(locationLifetime)}
	return found, nil
}

func (c *Client) askMaster(ctx context.Context, master string, needle fileid.Needle) (found placement, err error) {
	answer, err := c.call(ctx, http.MethodGet, fmt.Sprintf("%s/dir/lookup?volumeId=%d&fileId=%s", master, needle.Volume, needle), nil)
	if err != nil {
		return found, err
	}
	var decoded struct {
		VolumeOrFileID, Code string
		Locations            []struct {
			URL      string
			GRPCPort int
		}
	}
	// Another kind of server answers 404 too, and must not pass for a master. Only this system sends a code.
	isLookupReply := json.Unmarshal(answer.body, &decoded) == nil && decoded.VolumeOrFileID != "" && decoded.Code == ""
	if isLookupReply && answer.status == http.StatusNotFound {
		return found, ErrUnknownVolume
	} else if answer.status != http.StatusOK || len(decoded.Locations) == 0 {
		return found, fmt.Errorf("%s answered a lookup with %d %.200q", master, answer.status, answer.body)
	}
	scheme, _, _ := strings.Cut(master, "://")
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, location := range decoded.Locations {
		server := scheme + "://" + location.URL
		found.servers = append(found.servers, server)
		if host, _, err := net.SplitHostPort(location.URL); err == nil && location.GRPCPort != 0 {
			c.grpcAddresses[server] = net.JoinHostPort(host, strconv.Itoa(location.GRPCPort))
		}
	}
	found.writeHeader = http.Header{"Authorization": answer.header["Authorization"]}
	return found, nil
}

// CheckMaster returns nil if a SeaweedFS master answers at a URL.
func (c *Client) CheckMaster(ctx context.Context, master string) error {
	if _, err := c.askMaster(ctx, master, fileid.Needle{}); !errors.Is(err, ErrUnknownVolume) {
		return err
	}
	return nil
}

// GetMaxVolumeID returns the highest volume id that a master knows to be issued. After its restart, that may be too low.
func (c *Client) GetMaxVolumeID(ctx context.Context, masters []string) (uint32, error) {
	maxVolumeID, failures := callHedged(masters, func(master string) (uint32, error) {
		var decoded struct{ MaxVolumeID uint32 }
		answer, err := c.call(ctx, http.MethodGet, master+"/cluster/status", nil)
		if err == nil && (answer.status != http.StatusOK || json.Unmarshal(answer.body, &decoded) != nil) {
			err = fmt.Errorf("%s answered %d %.200q", master, answer.status, answer.body)
		}
		return decoded.MaxVolumeID, err
	}, func(uint32) {})
	return maxVolumeID, errors.Join(failures...)
}
