package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/mosaic-lens/smalti/internal/digest"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/storage"
	"github.com/mosaic-lens/smalti/internal/vfs"
)

// A copy that repair replaces nearly always lost a race between two uploads. But it is a saved file if
// restored metadata has given its id other content, or if a recovery had to decide without it. The replica
// cannot tell, so it keeps the content as a plain file until the id is deleted.
const (
	displacedNameFormat    = "%d-%d-%x.displaced" // The volume, the key and the keyed digest.
	displacedTemporaryName = "displaced" + vfs.TemporarySuffix
)

// keepDisplacedCopy makes the content of key durable outside the store, as far as it is intact.
func (r *Replica) keepDisplacedCopy(key uint32) error {
	local, err := r.store.Open(key)
	if errors.Is(err, storage.ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	defer local.Close()
	path, err := r.disk.writeDisplacedCopy(r.volumeID, key, local, r.digestScheme.NewHasher())
	if err != nil {
		return err
	}
	r.manager.metrics.displacedFiles.Inc()
	r.manager.config.Logger.Warn("replacing a copy that differs from the committed content; it is kept until its id is deleted",
		"volume", r.volumeID, "key", key, "path", path)
	return nil
}

// writeDisplacedCopy opens no file under its final name, so the disk's guard lets an operator remove it.
func (d *disk) writeDisplacedCopy(volume, key uint32, local *storage.Reader, hasher *digest.Hasher) (path string, err error) {
	d.displacementMutex.Lock()
	defer d.displacementMutex.Unlock()
	system, temporaryPath := d.Guard(), filepath.Join(d.Directory(), displacedTemporaryName)
	file, err := system.OpenFile(temporaryPath, os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return "", err
	}
	if _, err = local.WriteRange(io.MultiWriter(io.NewOffsetWriter(file, 0), hasher), 0, local.Info().Size); errors.Is(err, storage.ErrCorrupt) {
		err = nil
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return "", errors.Join(err, system.Remove(temporaryPath))
	}
	path = filepath.Join(d.Directory(), fmt.Sprintf(displacedNameFormat, volume, key, hasher.Sum().Keyed))
	if err := system.Rename(temporaryPath, path); err != nil {
		return "", err
	}
	return path, system.SyncDir(d.Directory())
}

// eraseDisplacedCopies removes those of deleted files.
func (m *Manager) eraseDisplacedCopies(ctx context.Context, d *disk) error {
	names, err := d.Guard().ReadDir(d.Directory())
	for _, name := range names {
		var volume, key uint32
		if _, err := fmt.Sscanf(name, displacedNameFormat, &volume, &key, new([]byte)); err != nil {
			continue
		}
		record, err := m.session.LookupFile(ctx, protocol.PackFile(volume, key))
		if err == nil && record.State == protocol.FileState_FILE_STATE_DELETED {
			err = d.Guard().Remove(filepath.Join(d.Directory(), name))
		}
		if err != nil {
			return err
		}
	}
	return err
}
