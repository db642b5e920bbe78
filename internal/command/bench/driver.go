package bench

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net/url"
	"sync"

	"github.com/mosaic-lens/smalti/client"
)

// driver performs the operations through one interface of a store. Reads and
// lookups return errNotFound for a file that does not exist.
type driver interface {
	assign(ctx context.Context) (id string, err error)
	// upload sets f.id and f.address, and returns the size that the store reported.
	upload(ctx context.Context, f *file) (size int64, err error)
	// read writes the range of output to it. It may start again after a failure.
	read(ctx context.Context, f *file, output *verifier) error
	lookUp(ctx context.Context, f *file) (locationCount int, err error)
	remove(ctx context.Context, f *file) error
	io.Closer
}

const contentType = "image/jpeg"

// The hex digits of an id that follow its key.
const (
	smaltiSuffixLength    = 18
	seaweedFSSuffixLength = 8
)

// openLoopConnections bounds the HTTP connections to each host. Otherwise every request
// that a short stall delays dials, and the dials prolong the stall.
const openLoopConnections = 512

func (c *Command) openDriver(config client.Config) (_ driver, suffixLength int, _ error) {
	maxConnections := math.MaxInt32
	if c.Rate > 0 {
		maxConnections = openLoopConnections
	}
	assignQuery := ""
	if c.Collection != "" {
		assignQuery = "?collection=" + url.QueryEscape(c.Collection)
	}
	options := httpOptions{
		isMultipart: c.Multipart, isSeaweedFS: c.Protocol == "seaweedfs", obeysRetryAfter: c.RetryAfter,
		maxConnections: cmp.Or(c.Connections, maxConnections), assignQuery: assignQuery,
	}
	switch c.Protocol {
	case "seaweedfs":
		return newHTTPDriver(config, options), seaweedFSSuffixLength, nil
	case "http":
		return newHTTPDriver(config, options), smaltiSuffixLength, nil
	}
	config.HTTPOnly = c.Protocol == "client-http"
	store, err := client.New(config)
	if err != nil {
		return nil, 0, err
	}
	return clientDriver{store.WithCollection(c.Collection)}, smaltiSuffixLength, nil
}

type clientDriver struct{ *client.Client }

func (d clientDriver) assign(ctx context.Context) (string, error) {
	assignment, err := d.Assign(ctx)
	return assignment.ID, err
}

func (d clientDriver) upload(ctx context.Context, f *file) (int64, error) {
	info, err := d.Upload(ctx, f.content.open(), client.Attributes{ContentType: contentType})
	f.id = info.ID
	return info.Size, err
}

var copyBuffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

func copyPooled(output io.Writer, input io.Reader) error {
	buffer := copyBuffers.Get().(*[256 << 10]byte)
	defer copyBuffers.Put(buffer)
	_, err := io.CopyBuffer(output, input, buffer[:])
	return err
}

func (d clientDriver) read(ctx context.Context, f *file, output *verifier) error {
	length := output.end - output.offset
	if length == f.content.size {
		length = -1
	}
	body, err := d.GetRange(ctx, f.id, output.offset, length)
	if err != nil {
		return translateNotFound(err)
	}
	defer body.Close()
	return translateNotFound(copyPooled(output, body.ReadCloser))
}

func (d clientDriver) lookUp(ctx context.Context, f *file) (int, error) {
	locations, err := d.Lookup(ctx, f.id)
	return len(locations), translateNotFound(err)
}

func (d clientDriver) remove(ctx context.Context, f *file) error { return d.Delete(ctx, f.id) }

func translateNotFound(err error) error {
	if errors.Is(err, client.ErrNotFound) {
		return errors.Join(errNotFound, err)
	}
	return err
}
