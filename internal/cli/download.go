package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/mosaic-lens/smalti/client"
)

const parallelDownloadCount = 128

// downloadFiles writes the files that listing names into directory.
func downloadFiles(ctx context.Context, store *client.Client, listing io.Reader, directory string) error {
	bar := newProgressBar(-1, withBytes)
	defer bar.Close()
	input := newLineReader(listing)
	err := runBatch(ctx, input.listLines, parallelDownloadCount, func(ctx context.Context, line string) error {
		id := extractID(line)
		file, err := store.Get(ctx, id)
		if err != nil {
			return err
		}
		defer file.Close()
		name, err := extractRelativePath(line, id)
		if err != nil {
			return err
		}
		return createFile(filepath.Join(directory, name), io.TeeReader(file, progressWriter{bar}), file.Size)
	})
	return errors.Join(err, input.Err())
}

// createFile writes a new file directly and without a sync, as cp does. A temporary
// name would take the lock of the directory three more times.
func createFile(path string, content io.Reader, size int64) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if errors.Is(err, fs.ErrExist) {
		return replaceFile(path, content)
	} else if err != nil {
		return err
	}
	// The limit sizes the buffer of the copy.
	_, err = io.Copy(file, io.LimitReader(content, size))
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", path, err), os.Remove(path))
	}
	return nil
}
