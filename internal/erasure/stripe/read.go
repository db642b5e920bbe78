package stripe

import (
	"context"
	"fmt"
	"io"

	"github.com/mosaic-lens/smalti/internal/erasure/shard"
)

// maxReadBlockCount lets one call of Shards read any photo of up to 8 MB.
const maxReadBlockCount = 2 * MaxBatchRowCount

// OpenRange returns the bytes [offset, offset+length) of the image. It reads them from their data shard, and decodes them
// from other shards if that fails, is corrupt or is hedged. The caller must close the reader.
func (s *Stripe) OpenRange(ctx context.Context, access Access, offset, length int64) (io.ReadCloser, error) {
	if offset < 0 || length < 0 || length > s.Manifest.Length()-offset {
		return nil, fmt.Errorf("%d bytes at offset %d are outside stripe %s of %d bytes", length, offset, s.ID, s.Manifest.Length())
	}
	return &rangeReader{ctx: ctx, stripe: s, access: access, offset: offset, end: offset + length, maxRowCount: maxReadBlockCount}, nil
}

type rangeReader struct {
	ctx         context.Context
	stripe      *Stripe
	access      Access
	offset, end int64
	maxRowCount int64
	// rows, unless it is nil, has the image from offset up to at least fetchedEnd.
	rows       *batch
	fetchedEnd int64
}

func (r *rangeReader) Read(output []byte) (count int, err error) {
	if r.offset == r.end {
		return 0, io.EOF
	}
	pieceLength := r.stripe.getPieceLength()
	shardIndex := int(r.offset / pieceLength)
	pieceStart := int64(shardIndex) * pieceLength
	if r.rows == nil {
		firstIndex := (r.offset - pieceStart) / shard.PayloadSize
		r.fetchedEnd = min(r.end, pieceStart+pieceLength, pieceStart+(firstIndex+r.maxRowCount)*shard.PayloadSize)
		lastIndex := (r.fetchedEnd - 1 - pieceStart) / shard.PayloadSize
		rows := r.stripe.newBatch(firstIndex, int(lastIndex-firstIndex+1))
		if err := r.stripe.fetchShard(r.ctx, r.access, rows, shardIndex, r.stripe.listSources(shardIndex, firstIndex)); err != nil {
			rows.release()
			return 0, err
		}
		rows.releaseOtherShards(shardIndex)
		r.rows = rows
	}
	for count < len(output) && r.offset < r.fetchedEnd {
		pieceOffset := r.offset - pieceStart
		block := r.rows.getBlock(shardIndex, int(pieceOffset/shard.PayloadSize-r.rows.firstIndex))
		payload := block[pieceOffset%shard.PayloadSize : shard.PayloadSize]
		copiedCount := copy(output[count:], payload[:min(int64(len(payload)), r.fetchedEnd-r.offset)])
		count += copiedCount
		r.offset += int64(copiedCount)
	}
	if r.offset == r.fetchedEnd {
		return count, r.Close()
	}
	return count, nil
}

func (r *rangeReader) Close() error {
	if r.rows != nil {
		r.rows.release()
		r.rows = nil
	}
	return nil
}
