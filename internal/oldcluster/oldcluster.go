// Package oldcluster reads and deletes files of a SeaweedFS cluster, through its HTTP API.
package oldcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

const (
	dialTimeout = time.Second
	// replyTimeout bounds the wait for the headers of one server, before the next is tried.
	replyTimeout = 3 * time.Second
	// locationLifetime bounds how long reads miss a new replica. One that is gone is noticed at once.
	locationLifetime   = time.Minute
	maxIdleConnections = 64
	maxReplySize       = 64 << 10
)

// ErrRefused reports a delete that the old cluster did not complete, although the file exists and the cookie is right.
var ErrRefused = errors.New("the old cluster refused the delete")

// errUnknownVolume proves no absence: a master forgets a volume while its servers are down, and after each election.
var errUnknownVolume = errors.New("the master knows no server of it")

// Client is safe for concurrent use. Its methods take the URLs of the masters, and return errors with an rpc.Code.
type Client struct {
	http *http.Client

	mutex     sync.Mutex
	locations map[uint32]locations
}

// locations are the URLs of the servers of a volume.
type locations struct {
	servers   []string
	expiresAt time.Time
}

// New returns a client, which the caller closes.
func New() *Client {
	return &Client{locations: map[uint32]locations{}, http: &http.Client{Transport: &http.Transport{
		DialContext: (&net.Dialer{Timeout: dialTimeout}).DialContext, TLSHandshakeTimeout: replyTimeout, ResponseHeaderTimeout: replyTimeout,
		DisableCompression: true, MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: locationLifetime,
	}}}
}

// Close closes the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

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

// call sends a request whose reply is short.
func (c *Client) call(ctx context.Context, method, url string) (status int, body []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	response, err := c.send(ctx, method, url, nil)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxReplySize))
	return response.StatusCode, body, err
}

// lookUp asks the masters for the servers of a volume, and caches the answer.
func (c *Client) lookUp(ctx context.Context, masters []string, volume uint32) (servers []string, err error) {
	for offset := range masters {
		master := masters[(int(volume)+offset)%len(masters)]
		if servers, err = c.askMaster(ctx, master, volume); err == nil {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.locations[volume] = locations{servers, time.Now().Add(locationLifetime)}
			return servers, nil
		}
		if errors.Is(err, errUnknownVolume) && c.isNeverCreated(ctx, master, volume) {
			return nil, rpc.Errorf(rpc.NotFound, "volume id %d not found: the old cluster has not created it", volume)
		}
	}
	return nil, rpc.Errorf(rpc.Unavailable, "look up volume %d at the old cluster: %v", volume, err)
}

// isNeverCreated reports whether a volume id is known to be above all that a master has issued.
func (c *Client) isNeverCreated(ctx context.Context, master string, volume uint32) bool {
	status, body, _ := c.call(ctx, http.MethodGet, master+"/cluster/status") // After an error, nothing is known.
	var reply struct {
		Leader      string
		MaxVolumeID uint32
	}
	return status == http.StatusOK && json.Unmarshal(body, &reply) == nil && reply.Leader != "" && volume > reply.MaxVolumeID
}

func (c *Client) askMaster(ctx context.Context, master string, volume uint32) (servers []string, err error) {
	status, body, err := c.call(ctx, http.MethodGet, fmt.Sprintf("%s/dir/lookup?volumeId=%d", master, volume))
	if err != nil {
		return nil, err
	}
	var reply struct {
		VolumeOrFileID, Code string
		Locations            []struct{ URL string }
	}
	// Another kind of server answers 404 too, which must not pass for the absence of a file. Only this system sends a code.
	isLookupReply := json.Unmarshal(body, &reply) == nil && reply.VolumeOrFileID != "" && reply.Code == ""
	if isLookupReply && status == http.StatusNotFound {
		return nil, errUnknownVolume
	} else if status != http.StatusOK || len(reply.Locations) == 0 {
		return nil, fmt.Errorf("%s answered a lookup with %d %.200q", master, status, body)
	}
	scheme, _, _ := strings.Cut(master, "://")
	for _, location := range reply.Locations {
		servers = append(servers, scheme+"://"+location.URL)
	}
	return servers, nil
}

// CheckMaster returns nil if a SeaweedFS master answers at a URL.
func (c *Client) CheckMaster(ctx context.Context, master string) error {
	if _, err := c.askMaster(ctx, master, 0); !errors.Is(err, errUnknownVolume) {
		return err
	}
	return nil
}

// Delete deletes a file, and returns the size that the old cluster reports, or 0 if it has no such file. It fails with
// InvalidArgument for a wrong cookie, and with ErrRefused if the volume is read-only or lacks a replica.
func (c *Client) Delete(ctx context.Context, masters []string, needle fileid.Needle) (size int64, err error) {
	// A server that no longer has the volume answers 404, so cached locations will not do.
	servers, err := c.lookUp(ctx, masters, needle.Volume)
	if err != nil {
		return 0, err
	}
	var failure error
	for _, server := range servers {
		status, body, err := c.call(ctx, http.MethodDelete, server+"/"+needle.String())
		switch {
		case err != nil:
			failure = rpc.Errorf(rpc.Unavailable, "delete %s at the old cluster: %v", needle, err)
		case status == http.StatusAccepted:
			var reply struct{ Size int64 }
			_ = json.Unmarshal(body, &reply) // The file is deleted, whatever its size.
			return reply.Size, nil
		case status == http.StatusBadRequest:
			return 0, rpc.Errorf(rpc.InvalidArgument, "file id %s was never assigned: its cookie is wrong", needle)
		case status == http.StatusInternalServerError:
			return 0, rpc.Errorf(rpc.Unavailable, "%w: %.200s", ErrRefused, body)
		case status != http.StatusNotFound:
			failure = rpc.Errorf(rpc.Unavailable, "delete %s at the old cluster: %s answered %d %.200q", needle, server, status, body)
		}
	}
	return 0, failure
}
