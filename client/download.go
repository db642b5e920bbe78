package client

import (
	"bytes"
	"context"
	"io"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// maxFramedLength is the length above which HTTP is faster than a frame, which both sides copy once more.
	maxFramedLength = 32 << 10
	// minStreamTimeout is above the hedge delay of a frame, because a timeout costs the connection.
	minStreamTimeout = 25 * time.Millisecond
	// stripeLength is the part of a file whose ranges go to one replica. A popular
	// video thus uses the cores and the read caches of all its replicas.
	stripeLength = 4 << 20
)

// File is a file, or a range of one, that is being read. If its server fails, the
// read continues at another replica. The caller closes it.
type File struct {
	// FileInfo describes the whole file.
	FileInfo
	io.ReadCloser
}

// Get reads a file. ctx also bounds the reads of the returned File.
func (c *Client) Get(ctx context.Context, id string) (*File, error) {
	return c.GetRange(ctx, id, 0, -1)
}

// GetRange reads up to length bytes from offset, or to the end of the file if
// length is negative. A range beyond the end of the file is empty.
func (c *Client) GetRange(ctx context.Context, id string, offset, length int64) (*File, error) {
	parsed, err := parseID(id)
	if err == nil && offset < 0 {
		err = rpc.Errorf(rpc.InvalidArgument, "offset %d is negative", offset)
	}
	if err != nil {
		return nil, exportError("get", err)
	}
	if length < 0 || length > math.MaxInt64-offset {
		length = math.MaxInt64 - offset
	}
	stream := &rangeReader{client: c, ctx: ctx, id: parsed, offset: offset, end: offset + length}
	file, err := c.openFile(stream)
	if err != nil {
		return nil, exportError("get "+id, err)
	}
	if length > maxFramedLength {
		c.readSizes.record(min(length, file.Size-offset) > maxFramedLength)
	}
	file.ID = id
	return file, nil
}

func (c *Client) openFile(stream *rangeReader) (*File, error) {
	// The key of routingID picks the replica, which a hot file would saturate. Ranges are spread by their stripes.
	routingID := stream.id
	if stream.isWholeFile() && c.locations.hotFiles.recordRequest(stream.id) {
		routingID = fileid.ID{Volume: stream.id.Volume, BaseKey: rand.Uint32N(1 << 16)}
	}
	if c.config.HTTPOnly && stream.isWholeFile() {
		file := &File{ReadCloser: stream}
		return file, c.callOverHTTP(stream.ctx, routingID, func(replica *rpc.Client) (err error) {
			file.FileInfo, err = stream.open(replica)
			return err
		})
	}
	if stream.end-stream.offset > maxFramedLength && c.readSizes.isLargeLikely() {
		if file, err := c.tryStreaming(stream, routingID); file != nil || err != nil {
			return file, err
		}
	}
	return c.getInline(stream, routingID)
}

// tryStreaming requests the range over HTTP without first asking in a frame, if a connection is ready. It
// returns neither a file nor an error for any outcome that a hedged call, with its retries, handles better.
func (c *Client) tryStreaming(stream *rangeReader, routingID fileid.ID) (*File, error) {
	replicas := orderReplicas(c.locations.get(stream.id.Volume), routingID)
	if len(replicas) == 0 {
		return nil, nil
	}
	replica := replicas[stream.offset/stripeLength%int64(len(replicas))]
	if !replica.IsResponsive() || c.connections.hasStalled(replica) {
		replica = c.connections.orderReplicas(replicas)[0]
	}
	idle := c.connections.takeIdle(stream.ctx, replica)
	if idle == nil {
		c.connections.dialSpare(c.ctx, replica)
		return nil, nil
	}
	info, err := stream.request(idle, max(c.getHedger.Delay(), minStreamTimeout))
	switch {
	case err == nil:
		return &File{FileInfo: info, ReadCloser: stream}, nil
	case rpc.CodeOf(err) == rpc.NotFound:
		return nil, err
	}
	return nil, nil
}

// getInline asks for the range in a frame, and leaves a longer one to stream.
func (c *Client) getInline(stream *rangeReader, routingID fileid.ID) (*File, error) {
	request := &protocol.GetRequest{
		Id: c.encodeID(stream.id), ReadToken: c.readToken, IsScan: c.isScan, Offset: uint64(stream.offset), Length: uint64(stream.end - stream.offset),
	}
	var response *protocol.GetResponse
	scope := newFileScope(callRead, stream.id)
	err := c.transferToReplicas(stream.ctx, scope, routingID, &sendHistory{}, func(replicas []*rpc.Client) error {
		return c.limitRead(stream.ctx, scope, func() (err error) {
			ctx, stop := c.watchLocations(stream.ctx, stream.id.Volume, replicas)
			defer stop()
			response, err = protocol.Get.CallHedged(ctx, &c.getHedger, replicas, request)
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	file := &File{FileInfo: newFileInfo("", response.Info), ReadCloser: stream}
	switch end := min(stream.end, file.Size); {
	case int64(len(response.Content)) >= end-stream.offset:
		file.ReadCloser = io.NopCloser(bytes.NewReader(response.Content))
	case stream.id.IsNeedle:
		// An imported file can change between two requests, so the response with the content describes it.
		err = c.callOverHTTP(stream.ctx, routingID, func(replica *rpc.Client) (err error) {
			file.FileInfo, err = stream.open(replica)
			return err
		})
	default:
		stream.end, stream.etag, stream.size = end, file.ETag, file.Size
		// A request that waited for the first Read would get 404 after a delete.
		err = c.callOverHTTP(stream.ctx, routingID, func(replica *rpc.Client) (err error) {
			_, err = stream.open(replica)
			return err
		})
	}
	return file, err
}

// limitRead gives the reads of failing files and volumes a limit of their own. They hold a slot until their timeout.
func (c *Client) limitRead(ctx context.Context, scope callScope, attempt func() error) error {
	reads, timeout := &c.breakers[callRead], c.config.QueueTimeout
	if reads.isDependencyFailing(scope) {
		return deferIfRefused(c.runLimited(ctx, &c.failingGetLimiter, failingQueueTimeout, attempt))
	}
	return c.requeueWhileCongested(timeout, func() error {
		return c.getLimiter.runUntilStalled(ctx, timeout, 1, attempt, func() bool {
			if c.pool.GetLink().IsCongested() {
				return false
			}
			reads.recordStall(scope)
			return true
		})
	})
}

// Stat describes a saved file.
func (c *Client) Stat(ctx context.Context, id string) (FileInfo, error) {
	return describeFile(c.GetRange(ctx, id, 0, 0))
}

func describeFile(file *File, err error) (FileInfo, error) {
	if err != nil {
		return FileInfo{}, err
	}
	return file.FileInfo, file.Close()
}

// sizePredictor guesses from recent reads whether the next is longer than maxFramedLength.
// It is a saturating counter, so a uniform workload only reads it.
type sizePredictor struct{ level atomic.Int32 }

const maxPredictorLevel = 7

func (p *sizePredictor) isLargeLikely() bool { return p.level.Load() > maxPredictorLevel/2 }

func (p *sizePredictor) record(isLarge bool) {
	if level := p.level.Load(); isLarge && level < maxPredictorLevel {
		p.level.Store(level + 1)
	} else if !isLarge && level > 0 {
		p.level.Store(level - 1)
	}
}
