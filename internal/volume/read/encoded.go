package read

import (
	"bytes"
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/readcache"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/copies"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

// encodedSizeTimeout bounds how long a delete reads a stripe for the size in its reply. It permits one hedge.
const encodedSizeTimeout = 400 * time.Millisecond

// openInStripe opens key in the stripe of an index replica. Both results are nil if the store is the only place for that key.
func (r Reader) openInStripe(ctx context.Context, key uint32, mode stripeclient.Mode, prefetchesContent bool) (*stripeclient.File, error) {
	if !r.IsIndex() {
		return nil, nil
	}
	loadCtx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	active, err := r.FindStripe(loadCtx, key)
	if active == nil {
		return nil, err
	}
	return active.OpenFile(ctx, key, mode, prefetchesContent)
}

// openEncoded is openHedged for a file of the stripe.
func (f *File) openEncoded(ctx context.Context) (isEncoded bool, err error) {
	if f.encoded, err = f.replica.openInStripe(ctx, f.key, stripeclient.ForClient, true); f.encoded != nil {
		f.Info = f.encoded.Info
	}
	return f.encoded != nil || err != nil, err
}

// readEncoded returns a prefix of the range from the stripe. Other replicas are asked only if that fails.
func (f *File) readEncoded(ctx context.Context, offset, length int64) []byte {
	cacheKey, start := f.getCacheKey(uint32(offset/readcache.BlockSize)), offset%readcache.BlockSize
	maxLength := min(f.limitLength(length), readcache.BlockSize-start, storage.MaxReadLength)
	if block := f.replica.service.cache.RecordMiss(cacheKey, int(maxLength), &f.Info, encodedContent{ctx, f.encoded}); block != nil {
		f.setCached(block, cacheKey.Block)
		return block.Content[start : start+maxLength]
	}
	content, _ := f.encoded.Next(ctx, offset, length, f.limitLength(length)) // The other replicas report the same error.
	return content
}

// encodedContent implements io.ReaderAt for ranges inside the file.
type encodedContent struct {
	ctx  context.Context
	file *stripeclient.File
}

func (c encodedContent) ReadAt(output []byte, offset int64) (count int, err error) {
	for count < len(output) && err == nil {
		var content []byte
		content, err = c.file.Next(c.ctx, offset+int64(count), int64(len(output)-count), storage.MaxReadLength)
		count += copy(output[count:], content)
	}
	return count, err
}

// findEncodedSize returns 0 if the shards do not answer in time.
func (r Reader) findEncodedSize(ctx context.Context, key uint32) (size int64, isEncoded bool) {
	ctx, cancel := context.WithTimeout(ctx, encodedSizeTimeout)
	defer cancel()
	file, err := r.openInStripe(ctx, key, stripeclient.ForClient, false)
	if file == nil {
		return 0, err != nil
	}
	defer file.Close()
	return file.Info.Size, true
}

// serveEncodedCopy is serveCopy for a file of the stripe.
func (r Reader) serveEncodedCopy(ctx context.Context, request *protocol.ReadCopyRequest, reply func(*protocol.ReadCopyResponse)) (isEncoded bool, err error) {
	mode := stripeclient.ForClient
	if request.Background {
		mode = stripeclient.ForCopy
	}
	file, err := r.openInStripe(ctx, request.Key, mode, false)
	if file == nil {
		return err != nil, err
	}
	defer file.Close()
	if len(request.Digest) > 0 && !bytes.Equal(request.Digest, file.Info.Digest[:]) {
		return true, storage.ErrConflict
	}
	if len(request.Digest) == 0 && !request.AcceptsUnverified && !r.VerifyCopy(ctx, request.Key, file.Info.Digest) {
		return true, errUnverified
	}
	response := copies.Describe(file.Info)
	if request.NeedsKeyedDigest {
		sum, err := file.ComputeSum(ctx)
		if err != nil {
			return true, err
		}
		response.KeyedDigest = sum.Keyed[:]
	}
	if request.Offset < response.Size && request.Length > 0 {
		offset, length := int64(request.Offset), int64(min(request.Length, response.Size-request.Offset))
		if offset%storage.ExtentSize != 0 { // The request for the start of the extent has read ahead.
			length = min(length, protocol.MaxInlineSize)
		}
		file.DiscardWindow() // It has only the first few kilobytes.
		if response.Content, err = file.Next(ctx, offset, min(length, storage.ExtentSize), protocol.MaxInlineSize); err != nil {
			return true, err
		}
	}
	r.extendDownloadLease(request, response)
	reply(response)
	return true, nil
}
