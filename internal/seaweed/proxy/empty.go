package proxy

import (
	"context"
	"io"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/format"
)

// SeaweedFS serves an empty file from its index alone, for any cookie. Only the needle's header has the cookie,
// and only gRPC reads that, at an offset from the volume's .idx file.

const (
	// maxIndexCopyCount bounds the concurrent copies, before each of which the old server syncs the volume.
	maxIndexCopyCount   = 2
	maxEmptyNeedleCount = 1 << 14
)

// emptyNeedle identifies a key in one replica.
type emptyNeedle struct {
	grpcAddress string
	volume      uint32
	key         uint64
}

// hasOtherCookie reports whether the empty file of server is known to have another cookie than needle.
// Without an answer over gRPC it returns false, so that the right id stays readable.
func (c *Client) hasOtherCookie(ctx context.Context, server string, needle fileid.Needle) bool {
	c.mutex.Lock()
	target := emptyNeedle{c.grpcAddresses[server], needle.Volume, needle.Key}
	offset := c.emptyOffsets[target]
	c.mutex.Unlock()
	if target.grpcAddress == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	// After a vacuum, the known offset has another key.
	cookie, isFound := c.readCookie(ctx, target, offset)
	if !isFound {
		cookie, isFound = c.findCookie(ctx, target)
	}
	return isFound && cookie != needle.Cookie
}

// findCookie searches the index of target, and caches the offset.
func (c *Client) findCookie(ctx context.Context, target emptyNeedle) (cookie uint32, isFound bool) {
	if c.indexCopies.Acquire(ctx, 1) != nil {
		return 0, false
	}
	defer c.indexCopies.Release(1)
	// The fields are the volume, the extension, the compaction revision (any), and the offset to stop at.
	request := protowire.AppendString(protowire.AppendTag(appendIntegerField(nil, 1, uint64(target.volume)), 2, protowire.BytesType), ".idx")
	index, err := c.openGRPCStream(ctx, target.grpcAddress, "CopyFile", appendIntegerField(appendIntegerField(request, 3, math.MaxUint32), 4, math.MaxInt64))
	if err != nil {
		return 0, false
	}
	defer index.Close()
	offsets, _ := format.FindEmptyNeedles(index, target.key) // There are none after an error.
	for _, offset := range offsets {
		if cookie, isFound = c.readCookie(ctx, target, offset); isFound {
			c.cacheOffset(target, offset)
			break
		}
	}
	return cookie, isFound
}

func (c *Client) cacheOffset(target emptyNeedle, offset int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.emptyOffsets) >= maxEmptyNeedleCount {
		clear(c.emptyOffsets)
	}
	c.emptyOffsets[target] = offset
}

// readCookie returns false unless the needle at offset is target.
func (c *Client) readCookie(ctx context.Context, target emptyNeedle, offset int64) (cookie uint32, isFound bool) {
	if offset == 0 {
		return 0, false
	}
	// The fields are the volume and the offset. The size of the body is 0.
	stream, err := c.openGRPCStream(ctx, target.grpcAddress, "ReadNeedleBlob", appendIntegerField(appendIntegerField(nil, 1, uint64(target.volume)), 3, uint64(offset)))
	if err != nil {
		return 0, false
	}
	defer stream.Close()
	record, err := io.ReadAll(io.LimitReader(stream, maxReplySize))
	if err == nil {
		cookie, err = format.ParseEmptyNeedle(record, target.key)
	}
	return cookie, err == nil
}
