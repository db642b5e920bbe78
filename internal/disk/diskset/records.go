package diskset

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// recordsFileName is the file in which each disk describes the other directories of its server. A start cannot
// ask those while they are unmounted or hung, and the metadata nodes forget them in a rebuild.
const recordsFileName = "directories.json"

type directoryRecord struct {
	Path       string `json:"path"`
	MountPoint string `json:"mount_point"`
	// IsHung says that a call had not returned, so its process may keep the directory's lock after it has stopped.
	IsHung bool `json:"is_hung"`
}

// recordsFile is the state of that file on one open disk.
type recordsFile struct {
	records   []directoryRecord
	retryTime time.Time
}

// loadRecords returns the records of disk, or none if they are missing or damaged.
func (d *directory) loadRecords(disk *storage.Disk) (records []directoryRecord) {
	encoded, err := vfs.ReadFile(disk.Guard(), filepath.Join(d.path, recordsFileName))
	if err == nil {
		err = json.Unmarshal(encoded, &records)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.set.options.Logger.Warn("read "+recordsFileName, "disk", d.path, "error", err)
		return nil
	}
	return records
}

// restoreRecordsLocked applies records to the directories that this process has not opened, unless it is initialized.
func (s *Set) restoreRecordsLocked(records []directoryRecord) {
	for _, d := range s.directories {
		for _, record := range records {
			if record.Path == d.path && d.guard == nil && !s.isInitialized() {
				d.restoreMountPointLocked(len(record.MountPoint))
				d.wasHung = d.wasHung || record.IsHung
			}
		}
	}
}

// restoreMountPointLocked keeps the longest of the mount points that earlier processes have seen.
func (d *directory) restoreMountPointLocked(length int) {
	d.mountPoint = d.path[:min(max(length, len(d.mountPoint)), len(d.path))]
}

// storeRecords writes the current records to disk if they differ from those of file.
func (d *directory) storeRecords(disk *storage.Disk, file *recordsFile) {
	var records []directoryRecord
	d.set.mutex.Lock()
	for _, other := range d.set.directories {
		if other != d {
			records = append(records, directoryRecord{other.path, other.mountPoint, other.wasHung || isHung(other.attemptGuard)})
		}
	}
	d.set.mutex.Unlock()
	if !d.set.isInitialized() || slices.Equal(records, file.records) || time.Now().Before(file.retryTime) {
		return
	}
	disk.Guard().Probe()                // A directory that was emptied must stay empty.
	encoded, _ := json.Marshal(records) // Strings and booleans always encode.
	path := filepath.Join(d.path, recordsFileName)
	err := vfs.WriteFileAtomic(disk.Guard(), path, append(encoded, '\n'))
	if vfs.ClassifyError(err) == vfs.ClassNoSpace {
		err = vfs.OverwriteJSON(disk.Guard(), path, encoded)
	}
	if err != nil {
		file.retryTime = time.Now().Add(minRetryDelay) // Any error but a shortage has failed the disk.
		return
	}
	file.records = records
}
