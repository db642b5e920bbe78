package names

import (
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

// FileSet has the keys of files, by volume.
type FileSet map[uint32]bitmap.Bitmap

// AddFile inserts id.
func (s FileSet) AddFile(id fileid.ID) {
	keys := s[id.Volume]
	keys.Add(id.Key())
	s[id.Volume] = keys
}

// HasFile reports whether the set has id.
func (s FileSet) HasFile(id fileid.ID) bool { return s[id.Volume].Contains(id.Key()) }

// CountFiles returns the size of the set.
func (s FileSet) CountFiles() (count uint64) {
	for _, keys := range s {
		count += uint64(keys.Count())
	}
	return count
}

// Subtract returns the files that other lacks.
func (s FileSet) Subtract(other FileSet) FileSet {
	difference := FileSet{}
	for volume, keys := range s {
		difference[volume] = keys.Subtract(other[volume])
	}
	return difference
}
