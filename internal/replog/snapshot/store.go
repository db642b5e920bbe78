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

	"github.com/mosaic-lens/smalti/internal/vfs"
)

// ErrCorrupt reports that a manifest or one of its layers is damaged or missing.
var ErrCorrupt = errors.New("snapshot is corrupt")

const (
	manifestName = "manifest"
	layerSuffix  = ".layer"
	// partialSuffix ends the name of a layer that is being received.
	partialSuffix = ".partial"
)

// Store is a directory of layers and the manifest of the current snapshot. ReadChunk may run
// concurrently with anything. The caller serializes the other methods.
type Store struct {
	FS        vfs.FS
	Directory string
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
	layers, err := s.writeLayer(base.Layers, write)
	if err != nil {
		return Manifest{}, err
	}
	manifest := Manifest{index, layers}
	return manifest, s.Commit(manifest)
}

// Merge commits an equivalent of base in which each layer is larger than all newer ones together.
// That keeps the number of layers logarithmic, and their total size under twice the oldest's.
func (s Store) Merge(base Manifest) (Manifest, error) {
	first, newerSize := len(base.Layers), int64(0)
	for index, layer := range slices.Backward(base.Layers) {
		if layer.Size <= newerSize {
			first = index
		}
		newerSize += layer.Size
	}
	if first == len(base.Layers) {
		return base, nil
	}
	return s.Append(Manifest{Layers: base.Layers[:first]}, base.Index, func(writer *Writer) error {
		return s.scanLayers(base.Layers[first:], func(key uint64, value []byte, deleted bool) error {
			switch {
			case !deleted:
				return writer.Put(key, value)
			case first > 0:
				return writer.Delete(key)
			default:
				return nil // No older layer is left for the deletion to hide.
			}
		})
	})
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
			if err := s.FS.Remove(path); err != nil {
				return err
			}
		}
	}
	return nil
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
