// Package snapshot stores a map from keys to records as a stack of immutable layers. A new
// snapshot writes only the records that changed, and a transfer copies only the missing layers.
package snapshot

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// ErrCorrupt reports that a manifest or one of its layers is damaged or missing.
var ErrCorrupt = errors.New("snapshot is corrupt")

const (
	manifestName = "manifest"
	layerSuffix  = ".layer"
	// partialSuffix ends the name of a layer that is being received.
	partialSuffix = ".partial"
	// These files hold the layers that Append and WriteMerge are writing.
	appendName = "layer" + vfs.TemporarySuffix
	mergeName  = "merge" + vfs.TemporarySuffix
	// removalStepBytes bounds the blocks that a file system frees, and may discard, in one call.
	removalStepBytes = 4 << 20
)

// Store is a directory of layers and the manifest of the current snapshot. ReadChunk and one
// WriteMerge may run concurrently with anything. The caller serializes the other methods.
type Store struct {
	FS        vfs.FS
	Directory string
	// Pace, unless nil, is called between the steps of a long operation, which read, write or free
	// a few MiB each. It may sleep. An error ends the operation.
	Pace func() error
}

func (s Store) pace() error {
	if s.Pace == nil {
		return nil
	}
	return s.Pace()
}

func (s Store) formatLayerPath(layer Layer) string {
	return filepath.Join(s.Directory, fmt.Sprintf("%016x%s", layer.ID, layerSuffix))
}

// ReadManifest returns the manifest of the current snapshot, or the zero Manifest if there is none.
func (s Store) ReadManifest() (Manifest, error) {
	data, err := vfs.ReadFile(s.FS, filepath.Join(s.Directory, manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		return Manifest{}, nil
	}
	if err != nil {
		return Manifest{}, err
	}
	return DecodeManifest(data)
}

// Commit durably makes manifest the current snapshot.
func (s Store) Commit(manifest Manifest) error {
	// The names of the layers must be durable before a manifest that refers to them.
	if err := s.FS.SyncDir(s.Directory); err != nil {
		return err
	}
	return vfs.WriteFileAtomic(s.FS, filepath.Join(s.Directory, manifestName), manifest.Encode())
}

// Restore passes each record of manifest to put. value is valid only during the call. After an
// error, the records that were passed must be discarded.
func (s Store) Restore(manifest Manifest, put func(key uint64, value []byte) error) error {
	return s.scanLayers(manifest.Layers, func(key uint64, value []byte, deleted bool) error {
		if deleted {
			return nil
		}
		return put(key, value)
	})
}

// Append commits the snapshot at index that consists of base and the changes that write produces.
func (s Store) Append(base Manifest, index uint64, write func(*Writer) error) (Manifest, error) {
	layer, err := s.writeLayer(appendName, write)
	if err != nil {
		return Manifest{}, err
	}
	return s.commitLayer(index, base.Layers, appendName, layer, nil)
}

// RemoveUnusedLayers deletes all complete and partial layers except those in used.
func (s Store) RemoveUnusedLayers(used []Layer) error {
	names, err := s.FS.ReadDir(s.Directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		path := filepath.Join(s.Directory, name)
		layerPath := strings.TrimSuffix(path, partialSuffix)
		isUsed := slices.ContainsFunc(used, func(layer Layer) bool { return s.formatLayerPath(layer) == layerPath })
		if strings.HasSuffix(layerPath, layerSuffix) && !isUsed {
			if err := s.removeLayerFile(path); err != nil {
				return err
			}
		}
	}
	return nil
}

// RemoveCorruptLayers deletes the damaged layers of manifest, so that a transfer copies them again.
// A snapshot that has such a layer cannot be restored with it or without it.
func (s Store) RemoveCorruptLayers(manifest Manifest) error {
	for _, layer := range manifest.Layers {
		err := s.scanLayer(layer, func(uint64, []byte, bool) error { return nil })
		if errors.Is(err, ErrCorrupt) {
			err = s.removeIfPresent(s.formatLayerPath(layer))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// RemoveTemporaryFiles frees the space of an interrupted Append or WriteMerge. Neither may be running.
func (s Store) RemoveTemporaryFiles() error {
	return errors.Join(s.removeIfPresent(filepath.Join(s.Directory, appendName)), s.removeIfPresent(filepath.Join(s.Directory, mergeName)))
}

func (s Store) removeIfPresent(path string) error {
	if err := s.removeLayerFile(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// removeLayerFile frees the blocks of a large file in steps, since syncs of the write-ahead log wait meanwhile.
func (s Store) removeLayerFile(path string) error {
	file, err := s.FS.OpenFile(path, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err = errors.Join(err, s.FS.Remove(path)); err != nil || size <= removalStepBytes {
		return err
	}
	// Another name, such as a backup's hard link, still needs the content.
	if isLinked, err := file.IsLinked(); err != nil || isLinked {
		return err
	}
	// A crash must not leave a truncated file under the name of a complete layer.
	err = s.FS.SyncDir(s.Directory)
	for size -= removalStepBytes; size > 0 && err == nil; size -= removalStepBytes {
		err = errors.Join(file.Truncate(size), s.pace())
	}
	return err
}

// ReadChunk fills chunk with the bytes of layer at offset.
func (s Store) ReadChunk(layer Layer, offset int64, chunk []byte) error {
	file, err := s.FS.OpenFile(s.formatLayerPath(layer), 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if size, err := file.ReadAt(chunk, offset); size < len(chunk) {
		return err
	}
	return nil
}

// GetReceivedSize returns the offset at which the transfer of layer resumes, or layer.Size if it
// is complete. A crash can tear only the last chunk, so that much of a partial layer is discounted.
func (s Store) GetReceivedSize(layer Layer, maxChunkSize int) (int64, error) {
	for _, suffix := range []string{"", partialSuffix} {
		file, err := s.FS.OpenFile(s.formatLayerPath(layer)+suffix, 0)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return 0, err
		}
		size, err := file.Size()
		if err = errors.Join(err, file.Close()); suffix == "" {
			return layer.Size, err
		}
		return max(0, min(size, layer.Size)-int64(maxChunkSize)), err
	}
	return 0, nil
}

// WriteChunk durably stores the next chunk of layer. Restore verifies the result.
func (s Store) WriteChunk(layer Layer, offset int64, chunk []byte) error {
	path := s.formatLayerPath(layer)
	file, err := s.FS.OpenFile(path+partialSuffix, os.O_CREATE)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(chunk, offset); err != nil {
		return err
	}
	if err := file.Sync(); err != nil || offset+int64(len(chunk)) < layer.Size {
		return err
	}
	return s.FS.Rename(path+partialSuffix, path)
}
