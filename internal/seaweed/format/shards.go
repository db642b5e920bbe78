package format

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"

	"github.com/klauspost/reedsolomon"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
)

// SeaweedFS cuts the .dat file into rows of one block for each data shard. Rows of large blocks come first, while more
// than such a row remains. Rows of small blocks follow, the last of which is padded with zeros.
//
//	shard i: block i of each large row | block i of each small row
//
// Current releases write a single row instead, and record its block size in the .vif file.
const (
	largeBlockSize = 1 << 30
	smallBlockSize = 1 << 20

	defaultDataShardCount   = 10
	defaultParityShardCount = 4
	maxShardCount           = 32
)

// noShard is the index of no shard.
const noShard = -1

// shardSet is the .dat file of an erasure-coded volume. It implements io.ReaderAt.
type shardSet struct {
	// shards has, by index, the copies of each shard.
	shards    [][]io.ReaderAt
	dataCount int
	shardSize int64
	decoder   reedsolomon.Encoder
	// isContiguous is set if each shard is one block.
	isContiguous bool
	// excludedIndex is that of a shard that is not read, or noShard.
	excludedIndex int
}

// newShardSet fails unless there are enough shards to decode the others.
func newShardSet(shards [][]io.ReaderAt, dataCount int, shardSize int64) (*shardSet, error) {
	s := &shardSet{shards: shards, dataCount: dataCount, shardSize: shardSize, excludedIndex: noShard}
	if missing := s.listMissingShards(); len(shards)-len(missing) < dataCount {
		return nil, fmt.Errorf("the volume is erasure-coded, and the directories have %d complete shards of the %d that it needs: also name those with the shards %v",
			len(shards)-len(missing), dataCount, missing)
	}
	var err error
	s.decoder, err = reedsolomon.New(dataCount, len(shards)-dataCount)
	return s, err
}

func (s *shardSet) listMissingShards() (indexes []int) {
	for index, copies := range s.shards {
		if len(copies) == 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (s *shardSet) getSize() int64 { return s.shardSize * int64(s.dataCount) }

// locateByte returns where the byte at offset is, and how many bytes of its block start there.
func (s *shardSet) locateByte(offset int64) (shardIndex int, shardOffset, length int64) {
	if s.isContiguous {
		return int(offset / s.shardSize), offset % s.shardSize, s.shardSize - offset%s.shardSize
	}
	blockSize, largeRowsSize := int64(largeBlockSize), (s.shardSize-1)/largeBlockSize*largeBlockSize
	if largeDataSize := largeRowsSize * int64(s.dataCount); offset >= largeDataSize {
		blockSize, shardOffset, offset = smallBlockSize, largeRowsSize, offset-largeDataSize
	}
	blockIndex, blockOffset := offset/blockSize, offset%blockSize
	return int(blockIndex % int64(s.dataCount)), shardOffset + blockIndex/int64(s.dataCount)*blockSize + blockOffset, blockSize - blockOffset
}

// ReadAt decodes the bytes whose data shard is missing, excluded or unreadable.
func (s *shardSet) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) {
		if offset < 0 || offset >= s.getSize() {
			return count, io.EOF
		}
		shardIndex, shardOffset, length := s.locateByte(offset)
		part := buffer[count : count+int(min(length, smallBlockSize, int64(len(buffer)-count)))]
		if s.readShard(shardIndex, part, shardOffset) != nil {
			if err := s.decodeShard(shardIndex, part, shardOffset); err != nil {
				return count, err
			}
		}
		count, offset = count+len(part), offset+int64(len(part))
	}
	return count, nil
}

var errMissingShard = errors.New("the shard is missing")

func (s *shardSet) readShard(index int, buffer []byte, offset int64) error {
	err := errMissingShard
	for _, source := range s.shards[index] {
		if index == s.excludedIndex {
			break
		}
		if err = readExactly(source, buffer, offset); err == nil {
			break
		}
	}
	return err
}

func (s *shardSet) decodeShard(targetIndex int, buffer []byte, offset int64) error {
	rows, isRequired, readCount := make([][]byte, len(s.shards)), make([]bool, len(s.shards)), 0
	for index := 0; index < len(rows) && readCount < s.dataCount; index++ {
		if index == targetIndex || len(s.shards[index]) == 0 {
			continue
		}
		row := bufferpool.Get(len(buffer))
		defer row.Release()
		if s.readShard(index, row.Bytes, offset) == nil {
			rows[index], readCount = row.Bytes, readCount+1
		}
	}
	if readCount < s.dataCount {
		return fmt.Errorf("shard %d is unreadable at offset %d, and %d others of the %d that decode it are readable", targetIndex, offset, readCount, s.dataCount)
	}
	rows[targetIndex], isRequired[targetIndex] = buffer[:0], true // The decoder uses the capacity of an empty row.
	return s.decoder.ReconstructSome(rows, isRequired)
}

// repairNeedle returns the needle of e as the shards give it without some one of them, or nil if it is never intact.
// Shards have no checksum, so only that of the needle shows which one is corrupt.
func (r *Replica) repairNeedle(e Entry) *Needle {
	for index, copies := range r.shards.shards {
		if len(copies) == 0 {
			continue
		}
		others := *r.shards
		others.excludedIndex = index
		if needle, err := r.parseNeedle(&others, e); err == nil && needle.verify() == nil {
			return needle
		}
	}
	return nil
}

// openShards returns the shards of location that have the most common size. A copy of a shard may have been interrupted.
func (r *Replica) openShards(info volumeInfo) (*shardSet, error) {
	dataCount, parityCount := cmp.Or(info.Code.DataCount, defaultDataShardCount), cmp.Or(info.Code.ParityCount, defaultParityShardCount)
	if dataCount < 0 || parityCount < 0 || dataCount > maxShardCount || parityCount > maxShardCount-dataCount {
		return nil, fmt.Errorf("the .vif file has %d data and %d parity shards, expected at most %d in all", dataCount, parityCount, maxShardCount)
	}
	shardsBySize, shardSize := map[int64][][]io.ReaderAt{}, int64(0)
	countShards := func(size int64) int {
		return len(slices.DeleteFunc(slices.Clone(shardsBySize[size]), func(copies []io.ReaderAt) bool { return copies == nil }))
	}
	for index := range dataCount + parityCount {
		for _, path := range r.listEncodedFiles(fmt.Sprintf(".ec%02d", index)) {
			file, status, err := openFile(path)
			if err != nil {
				continue // The others may suffice, and MissingShards reports it.
			}
			r.files = append(r.files, file)
			if size := status.Size(); size > 0 && size%smallBlockSize == 0 {
				if shardsBySize[size] == nil {
					shardsBySize[size] = make([][]io.ReaderAt, dataCount+parityCount)
				}
				if shardsBySize[size][index] = append(shardsBySize[size][index], file); countShards(size) > countShards(shardSize) {
					shardSize, r.ModifiedAt = size, status.ModTime()
				}
			}
		}
	}
	if shardSize == 0 {
		return newShardSet(make([][]io.ReaderAt, dataCount+parityCount), dataCount, 0)
	}
	shards, err := newShardSet(shardsBySize[shardSize], dataCount, shardSize)
	if err != nil {
		return nil, err
	}
	if shards.isContiguous = info.hasContiguousShards(); shards.isContiguous && info.Code.BlockSize.String() != strconv.FormatInt(shardSize, 10) {
		return nil, fmt.Errorf("the shards have %d bytes, expected the blockSize %.20s of the .vif file", shardSize, info.Code.BlockSize)
	}
	return shards, nil
}

func closeFiles(files []*os.File) (err error) {
	for _, file := range files {
		err = errors.Join(err, file.Close())
	}
	return err
}
