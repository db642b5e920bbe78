package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// replaceFile leaves no partial file at path, or at the target of a link, even after a power loss.
// A device or a pipe is written through instead.
func replaceFile(path string, content io.Reader) error {
	status, err := os.Stat(path)
	permissions := os.FileMode(0o666)
	switch {
	case err != nil:
	case !status.Mode().IsRegular() || isOpenAsOutput(status):
		return writeFile(path, content, permissions, false)
	default:
		permissions = status.Mode().Perm()
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	temporaryPath := filepath.Join(filepath.Dir(path), ".smalti-"+rand.Text())
	defer os.Remove(temporaryPath)
	if err := writeFile(temporaryPath, content, permissions, true); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return os.Rename(temporaryPath, path)
}

// isOpenAsOutput recognizes /dev/stdout when the shell has redirected it to a file.
func isOpenAsOutput(status os.FileInfo) bool {
	output, err := os.Stdout.Stat()
	return err == nil && os.SameFile(status, output)
}

func writeFile(path string, content io.Reader, permissions os.FileMode, needsSync bool) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, permissions)
	if err != nil {
		return err
	}
	if _, err = io.Copy(file, content); err == nil && needsSync {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
