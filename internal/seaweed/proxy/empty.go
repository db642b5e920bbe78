package proxy

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/seaweed/format"
)

// SeaweedFS 4.18 serves an empty file from its index alone, for any cookie. Only the needle's header has the cookie,
// and only gRPC reads that, at an offset from the volume's .idx file. Later releases check the cookie themselves.

// ErrCookieUnchecked reports that the old cluster has an empty file with the key, whose cookie is not known.
var ErrCookieUnchecked = errors.New("the cookie of an empty file of the old cluster cannot be checked")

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

// checkEmptyFileCookie follows a reply of server without content. It returns nil if needle has the cookie of that file,
// errFileNotFound if the file has another, and otherwise ErrCookieUnchecked.
func (c *Client) checkEmptyFileCookie(ctx context.Context, server string, needle fileid.Needle) error {
	if c.isCookieCheckedByServer(ctx, server, needle) {
		return nil
	}
	switch cookie, isFound := c.getStoredCookie(ctx, server, needle); {
	case !isFound:
		return rpc.Errorf(rpc.Unavailable, `%w: %s serves it for any cookie, and has not supplied its header over gRPC; run "smalti import" for volume %d`,
			ErrCookieUnchecked, server, needle.Volume)
	case cookie != needle.Cookie:
		return errFileNotFound
	}
	return nil
}

// isCookieCheckedByServer reports whether server denies another cookie, and then still has the file: a delete would explain the denial too.
func (c *Client) isCookieCheckedByServer(ctx context.Context, server string, needle fileid.Needle) bool {
	hasStatus := func(cookie uint32, status int) bool {
		answer, err := c.call(ctx, http.MethodHead, server+"/"+fileid.Needle{Volume: needle.Volume, Key: needle.Key, Cookie: cookie}.String(), nil)
		return err == nil && answer.status == status
	}
	return hasStatus(^needle.Cookie, http.StatusNotFound) && hasStatus(needle.Cookie, http.StatusOK)
}

// getStoredCookie reads the cookie of an empty file over gRPC.
func (c *Client) getStoredCookie(ctx context.Context, server string, needle fileid.Needle) (cookie uint32, isFound bool) {
	c.mutex.Lock()
	target := emptyNeedle{c.grpcAddresses[server], needle.Volume, needle.Key}
	offset := c.emptyOffsets[target]
	c.mutex.Unlock()
	if target.grpcAddress == "" {
		return 0, false
	}
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	// After a vacuum, the known offset has another key.
	if cookie, isFound = c.readCookie(ctx, target, offset); isFound {
		return cookie, true
	}
	return c.findCookie(ctx, target)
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
