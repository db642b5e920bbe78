package replog

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/log/replog/snapshot"
)

const shortageRetryInterval = 100 * time.Millisecond

// retryingFS repeats the calls that fail for lack of space, descriptors or memory. To a Node, that is
// a slow disk: its votes wait, and continue when the shortage ends.
//
// A sync is never repeated, because a failed one may drop its pages, and the next would report success.
type retryingFS struct {
	vfs.FS
	logger *slog.Logger
	// isRetrying is set while the log runs. Before and after that, every error is returned.
	isRetrying atomic.Bool
	// shortages has a *error as a key for each call that is being repeated.
	shortages sync.Map
}

func isShortage(err error) bool {
	class := vfs.ClassifyError(err)
	return class == vfs.ClassNoSpace || class == vfs.ClassShortage
}

func (f *retryingFS) retryCall(isRetryable func(error) bool, call func() error) error {
	err := call()
	if !isRetryable(err) || !f.isRetrying.Load() {
		return err
	}
	key := new(err)
	f.shortages.Store(key, nil)
	defer f.shortages.Delete(key)
	f.logger.Warn("the log waits for its disk", "error", err)
	for isRetryable(err) && f.isRetrying.Load() {
		time.Sleep(shortageRetryInterval)
		err = call()
	}
	return err
}

// describeShortage returns "" unless a call is being repeated.
func (f *retryingFS) describeShortage() string {
	for key := range f.shortages.Range {
		return fmt.Sprintf("this metadata node cannot use its disk: %v; it continues by itself once the cause is removed", *key.(*error))
	}
	return ""
}

// selectRetryRule exempts a merge from waiting for space, of which its own file may hold the last.
func selectRetryRule(name string) func(error) bool {
	if snapshot.IsMergePath(name) {
		return func(err error) bool { return vfs.ClassifyError(err) == vfs.ClassShortage }
	}
	return isShortage
}

func (f *retryingFS) OpenFile(name string, flags int) (vfs.File, error) {
	file := &retryingFile{fs: f, isRetryable: selectRetryRule(name)}
	err := f.retryCall(file.isRetryable, func() (err error) {
		file.File, err = f.FS.OpenFile(name, flags)
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (f *retryingFS) Remove(name string) error {
	return f.retryCall(isShortage, func() error { return f.FS.Remove(name) })
}

func (f *retryingFS) Rename(oldName, newName string) error {
	return f.retryCall(isShortage, func() error { return f.FS.Rename(oldName, newName) })
}

func (f *retryingFS) ReadDir(directory string) (names []string, err error) {
	err = f.retryCall(isShortage, func() (err error) {
		names, err = f.FS.ReadDir(directory)
		return err
	})
	return names, err
}

// SyncDir is repeated only if it could not open directory.
func (f *retryingFS) SyncDir(directory string) error {
	lacksDescriptors := func(err error) bool { return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) }
	return f.retryCall(lacksDescriptors, func() error { return f.FS.SyncDir(directory) })
}

type retryingFile struct {
	vfs.File
	fs          *retryingFS
	isRetryable func(error) bool
}

func (f *retryingFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.fs.retryCall(f.isRetryable, func() (err error) {
		count, err = f.File.WriteAt(data, offset)
		return err
	})
	return count, err
}
