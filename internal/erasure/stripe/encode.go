package stripe

import (
	"context"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/erasure/codec"
	"github.com/mosaic-lens/smalti/internal/erasure/image"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
)

// Encode reads source once, and writes the blocks of each shard to its element of outputs.
// The stripe proves nothing about its files until Verify has passed on another server.
func Encode(ctx context.Context, id shard.StripeID, code codec.Code, source *image.Image, outputs []io.Writer, batchRowCount int) (*Stripe, error) {
	encoder, err := codec.Get(code)
	if err != nil {
		return nil, err
	}
	if len(outputs) != code.ShardCount() {
		return nil, fmt.Errorf("%s needs %d outputs, not %d", code, code.ShardCount(), len(outputs))
	}
	stripe := &Stripe{ID: id, Code: code, Manifest: source.Manifest()}
	pieces := make([]io.ReadCloser, code.DataCount)
	for index := range pieces {
		pieces[index] = source.NewReader(int64(index) * stripe.getPieceLength())
		defer pieces[index].Close()
	}
	hashers := make([]xxh3.Hasher, code.ShardCount())
	readPieces := func(_ context.Context, rows *batch) error {
		return runInParallel(code.DataCount, func(index int) error { return stripe.fillDataBlocks(rows, index, pieces[index]) })
	}
	computeParity := func(_ context.Context, rows *batch) error {
		blocks := make([][]byte, code.ShardCount())
		for row := range rows.rowCount {
			for index := range blocks {
				blocks[index] = rows.getBlock(index, row)
			}
			if err := stripe.encodeRow(encoder, rows.firstIndex+int64(row), blocks); err != nil {
				return err
			}
		}
		return nil
	}
	writeShards := func(_ context.Context, rows *batch) error {
		return runInParallel(code.ShardCount(), func(index int) error {
			if _, err := io.MultiWriter(&hashers[index], outputs[index]).Write(rows.getBlocks(index)); err != nil {
				return fmt.Errorf("write shard %s: %w", stripe.GetShardID(index), err)
			}
			return nil
		})
	}
	if err := stripe.runPipeline(ctx, batchRowCount, readPieces, computeParity, writeShards); err != nil {
		return nil, err
	}
	for index := range hashers {
		stripe.shardDigests = append(stripe.shardDigests, hashers[index].Sum128().Bytes())
	}
	return stripe, nil
}

// fillDataBlocks reads the payloads of a data shard from piece, pads them after the end of the image, and seals the blocks.
func (s *Stripe) fillDataBlocks(rows *batch, shardIndex int, piece io.Reader) error {
	for row := range rows.rowCount {
		blockIndex, block := rows.firstIndex+int64(row), rows.getBlock(shardIndex, row)
		imageOffset := int64(shardIndex)*s.getPieceLength() + blockIndex*shard.PayloadSize
		length := min(max(s.Manifest.Length()-imageOffset, 0), shard.PayloadSize)
		if _, err := io.ReadFull(piece, block[:length]); err != nil {
			return fmt.Errorf("read the image at offset %d: %w", imageOffset, err)
		}
		clear(block[length:])
		s.GetShardID(shardIndex).SealDataBlock(blockIndex, block)
	}
	return nil
}

// encodeRow computes and seals the parity blocks of a row.
func (s *Stripe) encodeRow(encoder *codec.Codec, blockIndex int64, blocks [][]byte) error {
	if err := encoder.Encode(blocks); err != nil {
		return err
	}
	for index := s.Code.DataCount; index < len(blocks); index++ {
		s.GetShardID(index).SealParityBlock(blockIndex, blocks[index])
	}
	return nil
}
