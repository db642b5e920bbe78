package storage

import "github.com/mosaic-lens/smalti/internal/base/vfs"

// This file is for the files that other packages keep in the directory of a disk.

// ReserveSpace counts byteCount as used, or fails with ErrNoSpace. It leaves the headroom free, as an upload does.
func (d *Disk) ReserveSpace(byteCount int64) error { return d.space.reserve(byteCount, forUpload) }

// ReserveReplacementSpace is ReserveSpace for a file that permits the removal of a larger one. It may use half of the headroom.
func (d *Disk) ReserveReplacementSpace(byteCount int64) error {
	return d.space.reserve(byteCount, forReserve)
}

// AdjustUsedSpace adds delta to the used bytes, whatever the capacity.
func (d *Disk) AdjustUsedSpace(delta int64) { d.space.adjust(delta) }

// DisposeFile closes file. If it is unlinked, its blocks are first freed in steps that do not stall the disk's syncs.
func (d *Disk) DisposeFile(file vfs.File) {
	if !d.disposer.add(file) {
		closeFile(file)
	}
}
