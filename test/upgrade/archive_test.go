package upgrade

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

const blockSize = 4096

// writeSparseFile leaves a hole for each block of zeros, as hole punching does.
func writeSparseFile(t *testing.T, path string, content []byte, mode fs.FileMode) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	require.NoError(t, err)
	require.NoError(t, file.Truncate(int64(len(content))))
	for index, block := range slices.Collect(slices.Chunk(content, blockSize)) {
		if bytes.Count(block, []byte{0}) < len(block) {
			_, err := file.WriteAt(block, int64(index)*blockSize)
			require.NoError(t, err)
		}
	}
	require.NoError(t, file.Close())
}

func extractArchive(t *testing.T, archive, directory string) {
	stream, err := gzip.NewReader(strings.NewReader(readText(t, archive)))
	require.NoError(t, err)
	for entries := tar.NewReader(stream); ; {
		header, err := entries.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		require.NoError(t, err)
		path, mode := filepath.Join(directory, header.Name), header.FileInfo().Mode()
		if mode.IsDir() {
			require.NoError(t, os.MkdirAll(path, mode.Perm()))
			continue
		}
		require.Equal(t, byte(tar.TypeReg), header.Typeflag, header.Name)
		content, err := io.ReadAll(entries)
		require.NoError(t, err)
		writeSparseFile(t, path, content, mode)
	}
}

func writeArchive(t *testing.T, archive, directory string) {
	var compressed bytes.Buffer
	stream, err := gzip.NewWriterLevel(&compressed, gzip.BestCompression)
	require.NoError(t, err)
	entries := tar.NewWriter(stream)
	require.NoError(t, entries.AddFS(os.DirFS(directory)))
	require.NoError(t, errors.Join(entries.Close(), stream.Close()))
	require.NoError(t, os.WriteFile(archive, compressed.Bytes(), 0o644))
}

func listPaths(t *testing.T, elements ...string) []string {
	paths, err := filepath.Glob(filepath.Join(elements...))
	require.NoError(t, err)
	return paths
}

// startArchive migrates a cluster below version 3, and leaves a later one at its version.
func startArchive(t *testing.T, archive string) *cluster.Cluster {
	directory := t.TempDir()
	extractArchive(t, archive, directory)
	return cluster.Start(t, cluster.Options{
		Directory: directory, MetadataNodeCount: 3, VolumeServerCount: len(listPaths(t, directory, "volume-?")),
		HasIndex: exists(filepath.Join(directory, "index-0")), ExtraArguments: []string{"--migrate"},
	})
}
