package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// replaceFile leaves no partial file at path, or at the target of a link, even after a power loss.
// A device or a pipe is written through instead.
func replaceFile(path string, content io.Reader) error {
	return replaceFileWith(path, content, func(temporaryPath, path string) error {
		if err := os.Rename(temporaryPath, path); err != nil {
			return err
		}
		return syncDirectory(getSiblingPath(path, "."))
	})
}

// replaceFileWith is replaceFile with another function for its last step.
func replaceFileWith(path string, content io.Reader, rename func(temporaryPath, path string) error) error {
	status, err := os.Stat(path)
	permissions := os.FileMode(0o666)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		path = resolveDanglingLink(path)
	case err != nil:
		return err
	case isOpenAsOutput(status):
		_, err = io.Copy(os.Stdout, content) // Opening it again would truncate a file that the shell appends to.
		return err
	case !status.Mode().IsRegular():
		return writeFile(path, content, permissions, false)
	default:
		permissions = status.Mode().Perm()
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	temporaryPath := getSiblingPath(path, ".smalti-"+rand.Text())
	defer os.Remove(temporaryPath)
	if err := writeFile(temporaryPath, content, permissions, true); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if status != nil {
		// Only root may give a file away, and some file systems have neither owners nor modes.
		system := status.Sys().(*syscall.Stat_t)
		_ = os.Chown(temporaryPath, int(system.Uid), int(system.Gid))
		_ = os.Chmod(temporaryPath, permissions)
	}
	return rename(temporaryPath, path)
}

// maxLinkCount is the limit of Linux on the symbolic links in one path.
const maxLinkCount = 40

// resolveDanglingLink returns the file that opening path would create, which is path unless that is a symbolic link.
func resolveDanglingLink(path string) string {
	for range maxLinkCount {
		target, err := os.Readlink(path)
		if err != nil {
			break
		}
		if !filepath.IsAbs(target) {
			target = getSiblingPath(path, target)
		}
		path = target
	}
	return path
}

// getSiblingPath replaces the last element of path with name. filepath.Join would remove ".." as text,
// which names another directory after a link.
func getSiblingPath(path, name string) string {
	directory, _ := filepath.Split(path)
	return directory + name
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
		err = syncFile(file)
	}
	return errors.Join(err, file.Close())
}
