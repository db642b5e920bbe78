package client

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"mime"
	"net/http"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/dial"
	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

const (
	// A transfer that outlasts pingInterval is canceled if its server misses a
	// ping. A limit on progress would blame the server for a slow caller.
	pingInterval = 100 * time.Millisecond
	pingTimeout  = 600 * time.Millisecond

	maxReplySize = 64 << 10
)

func newHTTPTransport(config *tls.Config) *http.Transport {
	return &http.Transport{
		DialContext:         (&dial.Dialer{Timeout: 2 * time.Second}).DialContext,
		TLSClientConfig:     config,
		MaxIdleConnsPerHost: 256,
		IdleConnTimeout:     30 * time.Second,
		DisableCompression:  true,
	}
}

// tryEach calls attempt with one replica after another, the responsive ones
// first, while the error is transient.
func tryEach(replicas []*rpc.Client, attempt func(*rpc.Client) error) error {
	err := rpc.Errorf(rpc.Unavailable, "the volume has no replica")
	for _, replica := range rpc.OrderByResponsiveness(replicas) {
		if err = attempt(replica); !isTransient(err) {
			break
		}
	}
	return err
}

func (c *Client) callOverHTTP(ctx context.Context, id fileid.ID, attempt func(*rpc.Client) error) error {
	return c.callReplicas(ctx, id, func(replicas []*rpc.Client) error { return tryEach(replicas, attempt) })
}

func (c *Client) newRequest(ctx context.Context, method string, replica *rpc.Client, id fileid.ID) (*http.Request, error) {
	return http.NewRequestWithContext(ctx, method, c.scheme+"://"+replica.Address()+"/"+id.String(), nil)
}

// watchedBody stops the pings when the response is closed.
type watchedBody struct {
	io.ReadCloser
	stop func()
}

func (b watchedBody) Close() error {
	defer b.stop()
	return b.ReadCloser.Close()
}

// send returns a response with the expected status, or an error with a code. It
// cancels the transfer when the replica stops answering, if canCancel agrees.
func (c *Client) send(request *http.Request, replica *rpc.Client, expectedStatus int, canCancel func() bool) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	watchdog := time.AfterFunc(pingInterval, func() {
		for ctx.Err() == nil {
			if err := replica.Probe(ctx, pingTimeout); err != nil && canCancel() {
				cancel(fmt.Errorf("the server stopped answering: %s", err.Error()))
			}
			time.Sleep(pingInterval)
		}
	})
	stop := func() {
		watchdog.Stop()
		cancel(nil)
	}
	response, err := c.http.RoundTrip(request.WithContext(ctx))
	if err != nil {
		stop()
		return nil, rpc.Errorf(rpc.Unavailable, "%s at %s: %w", request.Method, replica.Address(), err)
	}
	response.Body = watchedBody{response.Body, stop}
	if response.StatusCode != expectedStatus {
		defer response.Body.Close()
		return nil, rpc.DecodeHTTPError(response)
	}
	return response, nil
}

func (c *Client) putOverHTTP(ctx context.Context, to target, body *source, attributes Attributes) (FileInfo, error) {
	info := FileInfo{ID: to.id.String(), Attributes: attributes}
	err := tryEach(to.replicas, func(replica *rpc.Client) error {
		return body.describeFailure(c.putAtReplica(ctx, replica, to, body, &info))
	})
	if err != nil {
		return FileInfo{}, err
	}
	return info, nil
}

func (c *Client) putAtReplica(ctx context.Context, replica *rpc.Client, to target, body *source, info *FileInfo) error {
	request, err := c.newRequest(ctx, http.MethodPut, replica, to.id)
	if err != nil {
		return err
	}
	content := &sourceReader{source: body}
	if request.ContentLength = body.getSize(); request.ContentLength != 0 {
		request.Body = io.NopCloser(content)
	}
	if to.token != "" {
		request.Header.Set("Authorization", "Bearer "+to.token)
	}
	if info.Name != "" {
		request.Header.Set("Content-Disposition", mime.FormatMediaType("inline", map[string]string{"filename": info.Name}))
	}
	if strings.ContainsAny(info.ContentType, "\r\n\x00") {
		return rpc.Errorf(rpc.InvalidArgument, "content type %q contains a control character", info.ContentType)
	} else if info.ContentType != "" {
		request.Header.Set("Content-Type", info.ContentType)
	}
	response, err := c.send(request, replica, http.StatusCreated, body.isRepeatable)
	if err != nil {
		if failure := content.failure.Load(); failure != nil {
			return failure
		}
		return err
	}
	defer response.Body.Close()
	var reply struct {
		Size int64
		ETag string
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxReplySize)).Decode(&reply); err != nil {
		return rpc.Errorf(rpc.Unavailable, "read the reply of %s: %w", replica.Address(), err)
	}
	info.Size, info.ETag, info.ModifiedAt = reply.Size, reply.ETag, parseLastModified(response)
	return nil
}

// parseLastModified returns the zero time if the response has none.
func parseLastModified(response *http.Response) time.Time {
	modifiedAt, _ := http.ParseTime(response.Header.Get("Last-Modified"))
	return modifiedAt
}
