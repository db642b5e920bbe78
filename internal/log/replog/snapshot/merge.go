package snapshot

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
)

// Merge replaces consecutive layers by one. Snapshots may be appended while it is written.
type Merge struct {
	older, inputs []Layer
	output        Layer
}

// PlanMerge returns the merge after which each layer of base is larger than all newer ones
// together, or nil if that holds already. It keeps the number of layers logarithmic, and their
// total size under twice the oldest's.
func PlanMerge(base Manifest) *Merge {
	first, newerSize := len(base.Layers), int64(0)
	for index, layer := range slices.Backward(base.Layers) {
		if layer.Size <= newerSize {
			first = index
		}
		newerSize += layer.Size
	}
	if first == len(base.Layers) {
		return nil
	}
	return &Merge{older: base.Layers[:first], inputs: base.Layers[first:]}
}

// IsLagging reports whether the layers that current has gained since PlanMerge are larger than
// half of the inputs.
func (m *Merge) IsLagging(current Manifest) bool {
	return sumSizes(current.Layers[len(m.older)+len(m.inputs):]) > sumSizes(m.inputs)/2
}

// IsMergePath reports whether path names the file that WriteMerge writes.
func IsMergePath(path string) bool { return filepath.Base(path) == mergeName }

// WriteMerge writes the output of merge, without changing the current snapshot. If it fails, it frees that space.
func (s Store) WriteMerge(merge *Merge) (err error) {
	merge.output, err = s.writeLayer(mergeName, func(writer *Writer) error {
		return s.scanLayers(merge.inputs, func(key uint64, value []byte, deleted bool) error {
			switch {
			case !deleted:
				return writer.Put(key, value)
			case len(merge.older) > 0:
				return writer.Delete(key)
			default:
				return nil // No older layer is left for the deletion to hide.
			}
		})
	})
	if err != nil {
		return errors.Join(err, s.removeIfPresent(filepath.Join(s.Directory, mergeName)))
	}
	return nil
}

// CommitMerge commits an equivalent of current that has the output of merge in place of its inputs.
// current must result from the argument of PlanMerge by calls of Append alone.
func (s Store) CommitMerge(current Manifest, merge *Merge) (Manifest, error) {
	planned := slices.Concat(merge.older, merge.inputs)
	if len(current.Layers) < len(planned) || !slices.Equal(current.Layers[:len(planned)], planned) {
		return Manifest{}, fmt.Errorf("merge was planned for the layers %x, but the snapshot has %x", planned, current.Layers)
	}
	return s.commitLayer(current.Index, merge.older, mergeName, merge.output, current.Layers[len(planned):])
}
