package stripe

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/erasure/codec"
	"github.com/mosaic-lens/smalti/internal/erasure/image"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
)

// Expectation is what a verifier knows of a volume without the encoder.
type Expectation struct {
	// LiveKeys must all be in the stripe, which may also have keys that were deleted since.
	LiveKeys bitmap.Bitmap
	Scheme   *digest.Scheme
	// CheckFile compares a file of the stripe, whose content has the given sum, with the verifier's own copy. Calls are concurrent.
	CheckFile func(header image.Header, sum digest.Sum) error
}

// Verify returns nil only if every block of every shard is readable and valid, the parity is that of the data, the shards have their
// digests, and the data is the expected files. It decodes nothing. It reads each shard once, and the end of a file across a cut twice.
func (s *Stripe) Verify(ctx context.Context, shards Shards, expected Expectation, batchRowCount int) error {
	for key := range expected.LiveKeys.Subtract(s.Manifest.Keys()).Keys() {
		return fmt.Errorf("%w: %s lacks the live key %d", ErrInconsistent, s.ID, key)
	}
	group, ctx := errgroup.WithContext(ctx)
	pieces := make([]*io.PipeWriter, s.Code.DataCount)
	for index := range pieces {
		var piece *io.PipeReader
		piece, pieces[index] = io.Pipe()
		group.Go(func() error {
			err := s.verifyFiles(ctx, shards, index, piece, expected, batchRowCount)
			piece.CloseWithError(err)
			return err
		})
	}
	group.Go(func() error {
		err := s.verifyShards(ctx, shards, pieces, batchRowCount)
		for _, piece := range pieces {
			piece.CloseWithError(err)
		}
		return err
	})
	return group.Wait()
}

// verifyShards checks the blocks, the parity and the digests of all shards, and writes the payloads of the data shards to pieces.
func (s *Stripe) verifyShards(ctx context.Context, shards Shards, pieces []*io.PipeWriter, batchRowCount int) error {
	hashers := make([]xxh3.Hasher, s.Code.ShardCount())
	readShards := func(ctx context.Context, rows *batch) error {
		return runInParallel(len(hashers), func(index int) error {
			err := s.readShard(ctx, shards, rows, index).err
			_, _ = hashers[index].Write(rows.getBlocks(index))
			return err
		})
	}
	writePieces := func(_ context.Context, rows *batch) error {
		return runInParallel(len(pieces), func(index int) error {
			// One write for each batch, since every write to a pipe switches goroutines.
			payloads := rows.getBlocks(index)[:0]
			for row := range rows.rowCount {
				blockIndex, block := rows.firstIndex+int64(row), rows.getBlock(index, row)
				if id := s.GetShardID(index); !id.SealDecodedBlock(blockIndex, block) {
					return fmt.Errorf("%w: block %d of shard %s has a wrong content checksum", ErrInconsistent, blockIndex, id)
				}
				payloads = append(payloads, block[:shard.PayloadSize]...)
			}
			_, err := pieces[index].Write(payloads)
			return err
		})
	}
	if err := s.runPipeline(ctx, batchRowCount, readShards, s.verifyParity, writePieces); err != nil {
		return err
	}
	return runInParallel(len(hashers), func(index int) error { return s.checkShardDigest(index, &hashers[index]) })
}

func (s *Stripe) verifyParity(_ context.Context, rows *batch) error {
	encoder, err := codec.Get(s.Code)
	if err != nil {
		return err
	}
	computed := s.newBatch(0, 1)
	defer computed.release()
	blocks := make([][]byte, s.Code.ShardCount())
	for row := range rows.rowCount {
		for index := range blocks {
			if blocks[index] = rows.getBlock(index, row); index >= s.Code.DataCount {
				blocks[index] = computed.getBlocks(index)
			}
		}
		blockIndex := rows.firstIndex + int64(row)
		if err := s.encodeRow(encoder, blockIndex, blocks); err != nil {
			return err
		}
		for index := s.Code.DataCount; index < len(blocks); index++ {
			if !bytes.Equal(blocks[index], rows.getBlock(index, row)) {
				return fmt.Errorf("%w: block %d of shard %s is not the parity of the data", ErrInconsistent, blockIndex, s.GetShardID(index))
			}
		}
	}
	return nil
}

// verifyFiles checks the records that start in the piece of a data shard, and consumes all of piece.
func (s *Stripe) verifyFiles(ctx context.Context, shards Shards, shardIndex int, piece io.Reader, expected Expectation, batchRowCount int) error {
	offset := int64(shardIndex) * s.getPieceLength()
	pieceEnd := min(offset+s.getPieceLength(), s.Manifest.Length())
	var records []image.Record
	recordsEnd := pieceEnd
	for record := range s.Manifest.Records() {
		if record.Offset >= offset && record.Offset < pieceEnd {
			records, recordsEnd = append(records, record), record.Offset+record.Length
		}
	}
	refuseDecode := func(context.Context) error {
		return fmt.Errorf("a shard of stripe %s after shard %d is unreadable or corrupt", s.ID, shardIndex)
	}
	remainder := &rangeReader{
		ctx: ctx, stripe: s, access: Access{Shards: shards, BeginDecode: refuseDecode}, offset: pieceEnd, end: recordsEnd, maxRowCount: int64(batchRowCount),
	}
	defer remainder.Close()
	source, buffer := io.MultiReader(piece, remainder), make([]byte, 256<<10)
	for _, record := range records {
		if _, err := io.CopyN(io.Discard, source, record.Offset-offset); err != nil {
			return err
		}
		offset = record.Offset + record.Length
		header, content, err := image.OpenRecord(source, record)
		if err != nil {
			return err
		}
		hasher := expected.Scheme.NewHasher()
		if _, err := io.CopyBuffer(hasher, content, buffer); err != nil {
			return err
		}
		sum := hasher.Sum()
		if sum.Digest != header.Digest {
			return fmt.Errorf("%w: the content of key %d does not have the digest of its header", ErrInconsistent, header.Key)
		}
		if err := expected.CheckFile(header, sum); err != nil {
			return fmt.Errorf("compare key %d: %w", header.Key, err)
		}
	}
	_, err := io.Copy(io.Discard, piece)
	return err
}
