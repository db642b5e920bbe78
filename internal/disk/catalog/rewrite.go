package catalog

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

// maxBlockingRewriteMarkCount is the number of marks above which a sync leaves the rewrite of an intact file to Compact.
const maxBlockingRewriteMarkCount = 32 << 10

// rewriteState describes the next volumesFile.
type rewriteState struct {
	// content has the entries as of startRewrite, and the marks as of then or later.
	content               []byte
	entryCount, markCount int
	// tail has the frames that were appended since startRewrite. fileMutex guards it and its counts.
	tail                          []byte
	tailEntryCount, tailMarkCount int
}

// Compact rewrites the file if most of it is obsolete. Syncs continue while it encodes and writes the marks.
func (c *Catalog) Compact(getPosition func() *history.Position) error {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	if !c.needsRewrite() {
		return nil
	}
	state := c.startRewrite(getPosition)
	c.fileMutex.Unlock()
	err := c.writeTemporaryFile(state)
	c.fileMutex.Lock()
	if err = c.finishRewrite(state, err); err != nil {
		c.rewriteRetryTime = time.Now().Add(rewriteRetryDelay)
	}
	return err
}

// rewrite requires fileMutex, and holds it throughout.
func (c *Catalog) rewrite(getPosition func() *history.Position) error {
	state := c.startRewrite(getPosition)
	return c.finishRewrite(state, c.writeTemporaryFile(state))
}

func (c *Catalog) getTemporaryPath() string { return c.volumesFile.path + vfs.TemporarySuffix }

// writeTemporaryFile adds the marks to state.content, and syncs that with a reserve. It does not need fileMutex.
func (c *Catalog) writeTemporaryFile(state *rewriteState) error {
	for _, volume := range c.ListMarkedVolumes() {
		frames, markCount := c.marks.encodeFrames(map[uint32][]uint32{volume: c.marks.listKeys(volume)})
		state.content, state.markCount = append(state.content, frames...), state.markCount+markCount
	}
	handle, err := c.volumesFile.system.OpenFile(c.getTemporaryPath(), os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	if _, err = handle.WriteAt(append(state.content, make([]byte, reserveSize)...), 0); err == nil {
		err = handle.Sync()
	}
	return errors.Join(err, handle.Close())
}

// finishRewrite replaces volumesFile, unless err, the result of writeTemporaryFile, is set.
func (c *Catalog) finishRewrite(state *rewriteState, err error) error {
	c.pendingRewrite = nil
	system := c.volumesFile.system
	temporary := file{system: system, path: c.getTemporaryPath(), isNameDurable: true} // Only its final name must be durable.
	if err == nil && len(state.tail) > 0 {
		err = temporary.writeAt(append(state.tail, make([]byte, reserveSize)...), int64(len(state.content)), true)
	}
	if err == nil {
		err = system.Rename(temporary.path, c.volumesFile.path)
	}
	if err != nil {
		if removeErr := system.Remove(temporary.path); !errors.Is(removeErr, fs.ErrNotExist) {
			return errors.Join(err, removeErr)
		}
		return err
	}
	c.fileSize = int64(len(state.content) + len(state.tail))
	c.fileEntryCount, c.fileMarkCount = state.entryCount+state.tailEntryCount, state.markCount+state.tailMarkCount
	c.paddedSize, c.hasDamagedTail = c.fileSize+reserveSize, false
	err = system.SyncDir(filepath.Dir(c.volumesFile.path))
	c.volumesFile.isNameDurable = err == nil
	return err
}
