package format

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/oldvolume"
)

// encodedFixture is the directory of testdata/encoded.tar.gz. The .ecj files of b and c each have one delete.
type encodedFixture struct {
	t    *testing.T
	root string
}

func newEncodedFixture(t *testing.T) encodedFixture {
	return encodedFixture{t, oldvolume.ExtractArchive(t, "testdata/encoded.tar.gz")}
}

func (f encodedFixture) listDirectories() []string {
	return []string{f.root + "/c", f.root + "/a", f.root + "/b"}
}

func (f encodedFixture) open() *Replica { return mustOpenVolume(f.t, 1, f.listDirectories()...) }

func (f encodedFixture) findFiles(extension string) []string {
	paths, err := filepath.Glob(f.root + "/[abc]/cold_1" + extension)
	require.NoError(f.t, err)
	require.NotEmpty(f.t, paths)
	return paths
}

func (f encodedFixture) removeFiles(extension string) {
	for _, path := range f.findFiles(extension) {
		require.NoError(f.t, os.Remove(path))
	}
}

func (f encodedFixture) requireAnswers(replica *Replica) {
	f.t.Helper()
	answers, err := os.ReadFile(f.root + "/answers.tsv")
	require.NoError(f.t, err)
	var expected, actual []string
	for line := range strings.Lines(string(answers)) {
		if answer := strings.Fields(line); answer[1] == "200" {
			expected = append(expected, answer[0]+" "+answer[2])
		}
	}
	for key, file := range readFiles(replica) {
		require.NoError(f.t, file.err)
		actual = append(actual, fmt.Sprintf("1,%02x%08x %x", key, file.Cookie, sha256.Sum256(file.content)))
	}
	require.ElementsMatch(f.t, expected, actual)
}

func TestEncodedFilesEqualTheAnswersOfSeaweedFS(t *testing.T) {
	for _, missing := range [][]int{nil, {0}, {0, 1, 5, 9}, {10, 11, 12, 13}, {3, 7, 10, 13}} {
		f := newEncodedFixture(t)
		for _, index := range missing {
			f.removeFiles(fmt.Sprintf(".ec%02d", index))
		}
		replica := f.open()
		f.requireAnswers(replica)
		require.Equal(t, missing, replica.MissingShards)
		require.Zero(t, replica.UnlistedFileCount)
	}
}

func TestShardsWithABlockSizeAreContiguous(t *testing.T) {
	f := newEncodedFixture(t)
	shards := f.open().shards
	require.Greater(t, shards.shardSize, int64(smallBlockSize), "the layouts must differ")
	data := make([]byte, shards.getSize())
	require.NoError(t, readExactly(shards, data, 0))
	rows, err := shards.decoder.Split(data)
	require.NoError(t, err)
	require.NoError(t, shards.decoder.Encode(rows))
	for index, row := range rows {
		require.NoError(t, os.WriteFile(f.findFiles(fmt.Sprintf(".ec%02d", index))[0], row, 0o644))
	}
	f.removeFiles(".ec01")
	writeBlockSize := func(blockSize int64) {
		info := fmt.Appendf(nil, `{"ecShardConfig": {"dataShards": 10, "parityShards": 4, "blockSize": "%d"}}`, blockSize)
		require.NoError(t, os.WriteFile(f.root+"/b/cold_1.vif", info, 0o644))
	}
	writeBlockSize(shards.shardSize)
	f.requireAnswers(f.open())

	writeBlockSize(2 * shards.shardSize)
	_, err = openVolume(t, 1, f.listDirectories()...)
	require.ErrorContains(t, err, "expected the blockSize")
}

func TestEncodedVolumeHasTheCountsOfItsSource(t *testing.T) {
	f := newEncodedFixture(t)
	encoded := f.open()
	for _, expected := range mustOpenVolume(t, 1, f.root+"/before-encoding").Entries() {
		actual, isListed := encoded.FindEntry(expected.Key)
		require.True(t, isListed, expected.Key)
		if key := expected.Key; key == 1 || key == 3 || key == 8 {
			require.Equal(t, [2]uint16{1, 0}, [2]uint16{actual.DeleteCount, actual.WriteCount}, key)
		} else {
			require.Equal(t, expected, actual)
		}
	}
}

func TestDeleteInEitherIndexFileApplies(t *testing.T) {
	for extension, change := range map[string]func([]byte) []byte{
		".ecj": func(journal []byte) []byte { return append(binary.BigEndian.AppendUint64(journal, 9), 1, 2, 3) },
		".ecx": func(index []byte) []byte { return append(index[:len(index)-4], 0xff, 0xff, 0xff, 0xff) },
	} {
		f := newEncodedFixture(t)
		earlier := f.open()
		require.True(t, earlier.IsCurrent())
		rewriteFile(t, f.root+"/b/cold_1"+extension, change)
		require.False(t, earlier.IsCurrent())
		require.Contains(t, readFiles(earlier), uint64(9))
		require.NotContains(t, readFiles(f.open()), uint64(9))
		require.Len(t, readFiles(f.open()), 5)
	}
}

func TestParityReplacesTruncatedAndCorruptShards(t *testing.T) {
	f := newEncodedFixture(t)
	f.removeFiles(".ec04")
	rewriteFile(t, f.findFiles(".ec05")[0], func(shard []byte) []byte { return shard[:smallBlockSize] })
	rewriteFile(t, f.findFiles(".ec06")[0], func(shard []byte) []byte { return make([]byte, len(shard)) })
	rewriteFile(t, f.root+"/a/cold_1.ecx", func(index []byte) []byte { return index[:40] })
	f.requireAnswers(f.open())

	rewriteFile(t, f.findFiles(".ec07")[0], func(shard []byte) []byte { return make([]byte, len(shard)) })
	require.ErrorIs(t, readFiles(f.open())[5].err, ErrDamaged)
}

func TestIncompleteEncodedVolumeIsRefused(t *testing.T) {
	for cause, extension := range map[string]string{"have 9 complete shards of the 10 that it needs: also name those with the shards [0 1 2 3 4]": ".ec0[0-4]", "no directory has its .ecx file": ".ecx"} {
		f := newEncodedFixture(t)
		f.removeFiles(extension)
		_, err := openVolume(t, 1, f.listDirectories()...)
		require.ErrorContains(t, err, cause)
	}
}

func TestFilesThatNoIndexListsAreCounted(t *testing.T) {
	f := newEncodedFixture(t)
	for _, path := range f.findFiles(".ecx") {
		rewriteFile(t, path, func(index []byte) []byte { return index[:len(index)-narrowEntrySize] })
	}
	require.Equal(t, 1, f.open().UnlistedFileCount)
}

func TestBytesAfterTheLargeRowsAreInSmallBlocks(t *testing.T) {
	for _, c := range []struct {
		shardSize, offset int64
		shardIndex        int
		shardOffset       int64
	}{
		{largeBlockSize, 11*smallBlockSize + 5, 1, smallBlockSize + 5},
		{largeBlockSize + smallBlockSize, 11*smallBlockSize + 5, 0, 11*smallBlockSize + 5},
		{3 * largeBlockSize, 19*largeBlockSize + 7, 9, largeBlockSize + 7},
		{3 * largeBlockSize, 20*largeBlockSize + 12*smallBlockSize, 2, 2*largeBlockSize + smallBlockSize},
	} {
		shardIndex, shardOffset, _ := (&shardSet{dataCount: 10, shardSize: c.shardSize}).locateByte(c.offset)
		require.Equal(t, [2]int64{int64(c.shardIndex), c.shardOffset}, [2]int64{int64(shardIndex), shardOffset}, "%+v", c)
	}
}

// FuzzEncodedVolume has one data shard and one parity shard, which equals it.
func FuzzEncodedVolume(f *testing.F) {
	for _, name := range []string{"a/1", "a/4", "b/2"} {
		data, err := os.ReadFile("testdata/" + name + ".dat")
		require.NoError(f, err)
		index, err := os.ReadFile("testdata/" + name + ".idx")
		require.NoError(f, err)
		f.Add(data, index, index[:len(index)/2], index[:journalEntrySize], false)
		f.Add(data, index[:narrowEntrySize], []byte{}, []byte{}, true)
	}
	f.Fuzz(func(t *testing.T, data, firstIndex, secondIndex, journal []byte, lacksDataShard bool) {
		shards := [][]io.ReaderAt{{bytes.NewReader(data)}, {bytes.NewReader(data)}}
		if lacksDataShard {
			shards[0] = nil
		}
		set, err := newShardSet(shards, 1, int64(len(data)))
		require.NoError(t, err)
		replica := &Replica{shards: set}
		if replica.loadEncoded([][]byte{firstIndex, secondIndex}, decodeJournal(journal)) != nil {
			return
		}
		for key, file := range readFiles(replica) {
			require.NotContains(t, decodeJournal(journal), key)
			if file.err != nil {
				require.ErrorIs(t, file.err, ErrDamaged)
				continue
			}
			require.Equal(t, key, file.Key)
			require.True(t, file.isCompressed() || bytes.Contains(data, file.content))
		}
	})
}

func BenchmarkDecodeShard(b *testing.B) {
	shards := make([][]io.ReaderAt, defaultDataShardCount+defaultParityShardCount)
	for index := 1; index < len(shards); index++ {
		shards[index] = []io.ReaderAt{bytes.NewReader(make([]byte, smallBlockSize))}
	}
	set, err := newShardSet(shards, defaultDataShardCount, smallBlockSize)
	require.NoError(b, err)
	for _, size := range []int{32 << 10, smallBlockSize} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			buffer := make([]byte, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				_, err = set.ReadAt(buffer, 0)
			}
			require.NoError(b, err)
		})
	}
}
