package storage

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const (
	testDirectory   = "/disk"
	testSegmentPath = "/disk/7-2.1.data"
	testChunksPath  = "/disk/7-2.1.chunks"
	// maxUnchunkedLength is the longest content that storeFile does not stream.
	maxUnchunkedLength = 256 << 10
	testIndexPath      = "/disk/7-2.index"
)

var testReplicaID = ReplicaID{Volume: 7, Replica: 2}

func makeOptions(system vfs.FS) Options {
	return Options{FS: system, Directory: testDirectory, ClusterID: "test", Logger: slog.New(slog.DiscardHandler)}
}

func openReplica(t testing.TB, system vfs.FS) *ReplicaStore {
	t.Helper()
	return openReplicaWith(t, makeOptions(system))
}

func openReplicaWith(t testing.TB, options Options) *ReplicaStore {
	t.Helper()
	disk, err := OpenDisk(options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = disk.Close() })
	replica, err := disk.CreateReplica(testReplicaID)
	require.NoError(t, err)
	return replica
}

// crashClone returns what a crash at this instant would leave of memory.
func crashClone(memory *vfs.Memory, mode vfs.CrashMode) *vfs.Memory {
	clone := memory.Clone()
	clone.Crash(mode)
	return clone
}

func makeContent(seed uint32, size int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint32(key[:], seed)
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(content)
	return content
}

func makeDigest(content []byte) Digest {
	sum := sha256.Sum256(content)
	return Digest(sum[:])
}

func storeFile(r *ReplicaStore, upload Upload, content []byte) (FileInfo, error) {
	upload.Digest = makeDigest(content)
	if len(content) <= maxUnchunkedLength {
		return r.Append(upload, content)
	}
	return streamFile(r, upload, content)
}

func streamFile(r *ReplicaStore, upload Upload, parts ...[]byte) (FileInfo, error) {
	w := r.NewWriter()
	defer w.Close()
	for _, part := range parts {
		if _, err := w.Write(part); err != nil {
			return FileInfo{}, err
		}
	}
	return w.Commit(upload)
}

func mustStore(t testing.TB, r *ReplicaStore, key uint32, size int) []byte {
	t.Helper()
	content := makeContent(key, size)
	_, err := storeFile(r, Upload{Key: key}, content)
	require.NoError(t, err)
	return content
}

func readFile(r *ReplicaStore, key uint32) ([]byte, error) {
	reader, err := r.Open(key)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	var content bytes.Buffer
	_, err = reader.WriteRange(&content, 0, reader.Info().Size)
	return content.Bytes(), err
}

func checkFile(r *ReplicaStore, key uint32, expected []byte) error {
	content, err := readFile(r, key)
	if err != nil {
		return fmt.Errorf("key %d: %w", key, err)
	}
	if !bytes.Equal(content, expected) {
		return fmt.Errorf("key %d has wrong content", key)
	}
	return nil
}

func requireFiles(t testing.TB, r *ReplicaStore, files map[uint32][]byte) {
	t.Helper()
	for key, content := range files {
		require.NoError(t, checkFile(r, key, content))
	}
}

func requireReadError(t testing.TB, r *ReplicaStore, key uint32, expected error) {
	t.Helper()
	_, err := readFile(r, key)
	require.ErrorIs(t, err, expected, "key %d", key)
}

// editFile durably replaces the content of a file, bypassing any open Disk.
func editFile(t testing.TB, system vfs.FS, path string, edit func(content []byte) []byte) {
	t.Helper()
	content, err := vfs.ReadFile(system, path)
	require.NoError(t, err)
	content = edit(content)
	file, err := system.OpenFile(path, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt(content, 0)
	require.NoError(t, err)
	require.NoError(t, file.Truncate(int64(len(content))))
	require.NoError(t, file.Sync())
}

// flipByte corrupts a file at a distance from the first occurrence of pattern.
func flipByte(t testing.TB, system vfs.FS, path string, pattern []byte, distance int) {
	t.Helper()
	editFile(t, system, path, func(content []byte) []byte {
		index := bytes.Index(content, pattern)
		require.GreaterOrEqual(t, index, 0)
		content[index+distance] ^= 1
		return content
	})
}

// getLogStats returns the statistics without the index, whose size depends on when it was written.
func getLogStats(r *ReplicaStore) Stats {
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	stats := r.GetStats()
	stats.SizeBytes -= r.index.getSize()
	return stats
}
