// Package quarantine keeps copies that differ from the committed content.
//
// Such a copy nearly always lost a race between two uploads. But it is a saved file if restored metadata has given its id other
// content, or if a rebuild had to decide without it. The replica cannot tell, so it keeps the content as a plain file until the id is deleted.
package quarantine

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

const (
	nameFormat    = "displaced-%d-%d-%x" // The volume, the key and the keyed digest.
	temporaryName = "displaced" + vfs.TemporarySuffix
)

// Copy is a quarantined copy.
type Copy struct {
	Path        string
	Volume, Key uint32
	KeyedDigest []byte
}

// Directory has the quarantined copies of one disk. It is safe for concurrent use.
type Directory struct {
	disk *storage.Disk
	// mutex guards the temporary file.
	mutex sync.Mutex
}

// NewDirectory does no I/O.
func NewDirectory(disk *storage.Disk) *Directory { return &Directory{disk: disk} }

func (d *Directory) formatPath(volume, key uint32, keyedDigest []byte) string {
	return filepath.Join(d.disk.Directory(), fmt.Sprintf(nameFormat, volume, key, keyedDigest))
}

// ListCopies returns the copies that it has found, also with an error.
func (d *Directory) ListCopies() ([]Copy, error) {
	names, err := d.disk.Guard().ReadDir(d.disk.Directory())
	return d.parseNames(names), err
}

// CleanAndListCopies is ListCopies, and removes what a crash or an error in WriteCopy has left. The store still had that content.
func (d *Directory) CleanAndListCopies() ([]Copy, error) {
	names, err := d.disk.Guard().ReadDir(d.disk.Directory())
	if slices.Contains(names, temporaryName) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if removeErr := d.disk.Guard().Remove(filepath.Join(d.disk.Directory(), temporaryName)); !errors.Is(removeErr, os.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return d.parseNames(names), err
}

func (d *Directory) parseNames(names []string) (found []Copy) {
	for _, name := range names {
		var parsed Copy
		if _, err := fmt.Sscanf(name, nameFormat, &parsed.Volume, &parsed.Key, &parsed.KeyedDigest); err == nil {
			parsed.Path = filepath.Join(d.disk.Directory(), name)
			found = append(found, parsed)
		}
	}
	return found
}

// WriteCopy makes the content of local durable, with zeros for each block whose error satisfies isCorrupt.
// It opens no file under its final name, so the disk's guard lets an operator remove it.
func (d *Directory) WriteCopy(volume, key uint32, scheme *digest.Scheme, local *storage.Reader, isCorrupt func(error) bool) (path string, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	system, temporaryPath, hasher := d.disk.Guard(), filepath.Join(d.disk.Directory(), temporaryName), scheme.NewHasher()
	file, err := system.OpenFile(temporaryPath, os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return "", err
	}
	err = writeIntactBlocks(io.MultiWriter(io.NewOffsetWriter(file, 0), hasher), local, isCorrupt)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return "", errors.Join(err, system.Remove(temporaryPath))
	}
	sum := hasher.Sum()
	path = d.formatPath(volume, key, sum.Keyed[:])
	if err := system.Rename(temporaryPath, path); err != nil {
		return "", err
	}
	return path, system.SyncDir(d.disk.Directory())
}

// ReadRange returns fewer than length bytes at the end of the copy.
func (d *Directory) ReadRange(volume, key uint32, keyedDigest []byte, offset int64, length uint64) ([]byte, error) {
	file, err := d.disk.Guard().OpenRemovableFile(d.formatPath(volume, key, keyedDigest))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := make([]byte, length)
	count, err := file.ReadAt(content, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return content[:count], err
}

// writeIntactBlocks writes the content of local to output, with zeros for each block whose error satisfies isCorrupt.
func writeIntactBlocks(output io.Writer, local *storage.Reader, isCorrupt func(error) bool) error {
	for offset, size := int64(0), local.Info().Size; offset < size; {
		content, err := local.Next(offset, size-offset)
		if errors.Is(err, storage.ErrCorrupt) {
			content, err = local.NextBlock(offset, size-offset)
		}
		if isCorrupt(err) {
			content = make([]byte, min(storage.MinBlockSize, size-offset))
		} else if err != nil {
			return err
		}
		if _, err := output.Write(content); err != nil {
			return err
		}
		offset += int64(len(content))
	}
	return nil
}
