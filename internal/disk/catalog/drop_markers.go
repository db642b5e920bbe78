package catalog

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A drop marker is an empty file whose name has the frame of a dropped volume's Entry, so it needs no data block.
const (
	dropMarkerPrefix  = "dropped-"
	maxFileNameLength = 255
)

// SyncDropMarker makes the drop of a volume durable on a disk that has no space for a sync. The next successful sync removes the marker.
func (c *Catalog) SyncDropMarker(volume uint32) error {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	c.mutex.Lock()
	entry := &Entry{Volume: c.entries[volume].GetVolume(), RecoveryCount: c.entries[volume].GetRecoveryCount()}
	c.mutex.Unlock()
	if !entry.Volume.IsDropped() || len(entry.Volume.GetSecret()) == 0 {
		return fmt.Errorf("the catalog does not have the drop and the secret of volume %d", volume)
	}
	name := dropMarkerPrefix + hex.EncodeToString(encodeFrame(entry))
	if len(name) > maxFileNameLength {
		return fmt.Errorf("the drop marker of volume %d needs a name of %d bytes, but the limit is %d", volume, len(name), maxFileNameLength)
	}
	path := filepath.Join(c.getDirectory(), name)
	if !slices.Contains(c.dropMarkerPaths, path) {
		c.dropMarkerPaths = append(c.dropMarkerPaths, path)
	}
	return c.syncEmptyFile(path)
}

func (c *Catalog) syncEmptyFile(path string) error {
	system := c.volumesFile.system
	handle, err := system.OpenFile(path, os.O_CREATE)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close(), system.SyncDir(c.getDirectory()))
}

func (c *Catalog) getDirectory() string { return filepath.Dir(c.volumesFile.path) }

// loadDropMarkers runs in Open, after loadVolumes. It ignores a marker that a later entry has superseded.
func (c *Catalog) loadDropMarkers() error {
	names, err := c.volumesFile.system.ReadDir(c.getDirectory())
	for _, name := range names {
		encoded, isMarker := strings.CutPrefix(name, dropMarkerPrefix)
		if !isMarker {
			continue
		}
		entry := new(Entry)
		if frame, err := hex.DecodeString(encoded); err != nil || decodeFrame(frame, entry) == 0 || !entry.Volume.IsDropped() {
			continue
		}
		c.dropMarkerPaths = append(c.dropMarkerPaths, filepath.Join(c.getDirectory(), name))
		id := entry.Volume.GetId()
		if previous := c.entries[id].GetVolume(); !previous.IsDropped() && (len(previous.GetSecret()) == 0 || slices.Equal(previous.Secret, entry.Volume.Secret)) {
			c.entries[id], c.unsynced[id] = entry, true
			c.DropMarks(id)
		}
	}
	return err
}

// removeDropMarkers follows a successful sync, and requires fileMutex. The next sync repeats a removal that has failed.
func (c *Catalog) removeDropMarkers() {
	c.dropMarkerPaths = slices.DeleteFunc(c.dropMarkerPaths, func(path string) bool {
		err := c.volumesFile.system.Remove(path)
		return err == nil || errors.Is(err, fs.ErrNotExist)
	})
}
