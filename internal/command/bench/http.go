package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mosaic-lens/smalti/client"
)

const (
	// metadataTimeout bounds one attempt at a metadata node.
	metadataTimeout = 500 * time.Millisecond
	minRetryDelay   = 20 * time.Millisecond
	maxRetryDelay   = 640 * time.Millisecond
	// maxBufferedBody is the size above which bodies are streamed.
	maxBufferedBody = 2 << 20

	boundary        = "smalti-bench-7f3a9c51e2d84b06"
	multipartHeader = "--" + boundary + "\r\nContent-Disposition: form-data; name=\"file\"; filename=\"photo.jpg\"\r\n" +
		"Content-Type: " + contentType + "\r\n\r\n"
	multipartTrailer = "\r\n--" + boundary + "--\r\n"
)

// httpDriver is an ordinary HTTP client, the same for both stores. It does not
// hedge: it stays with a metadata node until that fails, and retries with backoff.
type httpDriver struct {
	httpOptions
	config client.Config
	hosts  sync.Map // Address to *hostPool.
	// substitutes[i] is the index of the node that takes the requests of node i.
	substitutes []atomic.Int32
}

type httpOptions struct {
	isMultipart, isSeaweedFS, obeysRetryAfter bool
	maxConnections                            int // For each host.
	assignQuery                               string
}

func newHTTPDriver(config client.Config, options httpOptions) *httpDriver {
	d := &httpDriver{httpOptions: options, config: config}
	// SeaweedFS is fastest when all requests go to its leader, which is listed first.
	if d.substitutes = make([]atomic.Int32, len(config.Addresses)); !d.isSeaweedFS {
		for index := range d.substitutes {
			d.substitutes[index].Store(int32(index))
		}
	}
	return d
}

func (d *httpDriver) Close() error {
	for _, host := range d.hosts.Range {
		host.(*hostPool).CloseIdleConnections()
	}
	return nil
}

func (d *httpDriver) getHost(address string) *hostPool {
	host, found := d.hosts.Load(address)
	if !found {
		host, _ = d.hosts.LoadOrStore(address, newHostPool(address, d.config.TLS, d.maxConnections))
	}
	return host.(*hostPool)
}

// exchange is one HTTP request.
type exchange struct {
	method, address, path, token string
	timeout                      time.Duration // 0 for the context's.
	prepare                      func(*fasthttp.Request)
	consume                      func(*fasthttp.Response) error // Called for a 2xx status.
}

func (d *httpDriver) send(ctx context.Context, e exchange) error {
	host := d.getHost(e.address)
	if err := host.acquireSlot(ctx); err != nil {
		return fmt.Errorf("%s %s%s: %w", e.method, e.address, e.path, err)
	}
	defer host.slots.Release(1)
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	request.Header.SetMethod(e.method)
	request.Header.SetHost(e.address)
	request.SetRequestURI(e.path)
	if d.config.TLS != nil {
		request.URI().SetScheme("https")
	}
	if e.token != "" {
		request.Header.Set("Authorization", "Bearer "+e.token)
	}
	if e.prepare != nil {
		e.prepare(request)
	}
	deadline, _ := ctx.Deadline()
	if e.timeout > 0 {
		deadline = time.Now().Add(e.timeout)
	}
	if err := host.DoDeadline(request, response, deadline); err != nil {
		return fmt.Errorf("%s %s%s: %w", e.method, e.address, e.path, err)
	}
	switch status := response.StatusCode(); {
	case status/100 == 2:
		return e.consume(response)
	case status == fasthttp.StatusNotFound:
		return fmt.Errorf("%w at %s: %.200q", errNotFound, e.address, response.Body())
	default:
		err := &statusError{method: e.method, address: e.address, path: e.path, status: status, body: string(response.Body())}
		if seconds, parseErr := fasthttp.ParseUint(response.Header.Peek("Retry-After")); parseErr == nil && d.obeysRetryAfter {
			err.retryAfter = time.Duration(seconds) * time.Second
		}
		return err
	}
}

// statusError is formatted only if it is reported: past capacity, most answers are errors.
type statusError struct {
	method, address, path, body string
	status                      int
	retryAfter                  time.Duration // 0 unless the driver obeys it.
}

func (e *statusError) Error() string {
	return fmt.Sprintf("%s %s%s: status %d: %.200q", e.method, e.address, e.path, e.status, e.body)
}

func decodeInto(reply any) func(*fasthttp.Response) error {
	return func(response *fasthttp.Response) error { return json.Unmarshal(response.Body(), reply) }
}

func retry(ctx context.Context, attempt func(isRetry bool) error) error {
	for delay := time.Duration(0); ; delay = min(max(2*delay, minRetryDelay), maxRetryDelay) {
		err := attempt(delay > 0)
		if err == nil || errors.Is(err, errNotFound) || errors.Is(err, errWrongAnswer) {
			return err
		}
		wait := delay
		if refusal, found := errors.AsType[*statusError](err); found && refusal.retryAfter > 0 {
			wait = refusal.retryAfter
			if deadline, found := ctx.Deadline(); found && time.Until(deadline) < wait+sharedDeadlineSlack {
				return err
			}
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return err
		}
	}
}

func (d *httpDriver) askMetadata(ctx context.Context, path string, reply any) error {
	substitute := &d.substitutes[rand.IntN(len(d.substitutes))]
	return retry(ctx, func(bool) error {
		index := substitute.Load()
		err := d.send(ctx, exchange{
			method: fasthttp.MethodGet, address: d.config.Addresses[index], path: path, token: d.config.Token,
			timeout: metadataTimeout, consume: decodeInto(reply),
		})
		if err != nil && !errors.Is(err, errNotFound) {
			substitute.CompareAndSwap(index, (index+1)%int32(len(d.substitutes)))
		}
		return err
	})
}

type assignReply struct{ FID, URL, Auth string }

func (d *httpDriver) assign(ctx context.Context) (string, error) {
	var reply assignReply
	err := d.askMetadata(ctx, "/dir/assign"+d.assignQuery, &reply)
	return reply.FID, err
}

func (d *httpDriver) upload(ctx context.Context, f *file) (int64, error) {
	var reply struct{ Size int64 }
	err := retry(ctx, func(bool) error {
		var assigned assignReply
		if err := d.askMetadata(ctx, "/dir/assign"+d.assignQuery, &assigned); err != nil {
			return err
		}
		f.id, f.address = assigned.FID, assigned.URL
		path := "/" + f.id
		if d.isSeaweedFS {
			path += "?fsync=true"
		}
		return d.send(ctx, exchange{
			method: fasthttp.MethodPut, address: f.address, path: path, token: assigned.Auth,
			prepare: func(request *fasthttp.Request) { d.setBody(request, f.content) }, consume: decodeInto(&reply),
		})
	})
	return reply.Size, err
}

func (d *httpDriver) setBody(request *fasthttp.Request, body content) {
	header, trailer := "", ""
	request.Header.SetContentType(contentType)
	if d.isMultipart {
		header, trailer = multipartHeader, multipartTrailer
		request.Header.SetMethod(fasthttp.MethodPost)
		request.Header.SetMultipartFormBoundary(boundary)
	}
	if body.size > maxBufferedBody {
		stream := io.MultiReader(strings.NewReader(header), body.open(), strings.NewReader(trailer))
		request.SetBodyStream(stream, len(header)+int(body.size)+len(trailer))
		return
	}
	request.AppendBodyString(header)
	for offset := int64(0); offset < body.size; {
		run := body.getRun(offset, int(body.size-offset))
		request.AppendBody(run)
		offset += int64(len(run))
	}
	request.AppendBodyString(trailer)
}

type location struct{ URL string }

type lookupReply struct{ Locations []location }

// sendToReplica tries the server that took the upload, and after each failure a random other replica.
func (d *httpDriver) sendToReplica(ctx context.Context, f *file, e exchange) error {
	e.address, e.path = f.address, "/"+f.id
	return retry(ctx, func(isRetry bool) error {
		if isRetry {
			var reply lookupReply
			if err := d.askMetadata(ctx, "/dir/lookup?volumeId="+f.id, &reply); err != nil {
				return err
			}
			if others := slices.DeleteFunc(reply.Locations, func(l location) bool { return l.URL == e.address }); len(others) > 0 {
				e.address = others[rand.IntN(len(others))].URL
			}
		}
		return d.send(ctx, e)
	})
}

func (d *httpDriver) read(ctx context.Context, f *file, output *verifier) error {
	start := output.offset
	return d.sendToReplica(ctx, f, exchange{
		method: fasthttp.MethodGet,
		prepare: func(request *fasthttp.Request) {
			if output.offset = start; output.end-start != f.content.size {
				request.Header.SetByteRange(int(start), int(output.end-1))
			}
		},
		consume: func(response *fasthttp.Response) error { return copyPooled(output, response.BodyStream()) },
	})
}

func (d *httpDriver) lookUp(ctx context.Context, f *file) (int, error) {
	var reply lookupReply
	err := d.askMetadata(ctx, "/dir/lookup?fileId="+f.id, &reply)
	return len(reply.Locations), err
}

func (d *httpDriver) remove(ctx context.Context, f *file) error {
	var reply struct{}
	return d.sendToReplica(ctx, f, exchange{method: fasthttp.MethodDelete, token: d.config.Token, consume: decodeInto(&reply)})
}
