package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// syncFile is replaced by tests.
var syncFile = (*os.File).Sync

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(syncFile(directory), directory.Close())
}

// createDirectories is os.MkdirAll, and syncs the parent of each directory that it creates.
func createDirectories(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent, _ := filepath.Split(strings.TrimRight(path, "/"))
	if parent != "" {
		if err := createDirectories(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, 0o777); err != nil {
		return err
	}
	return syncDirectory(parent + ".")
}
