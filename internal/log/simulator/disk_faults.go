package simulator

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/log/consensus"
)

// The faults in this file destroy synced data. They stay inside the fault model:
// a majority of the disks is intact at all times, and a rollback is detectable.

// damageDisk crashes h and calls damage, unless too many disks are damaged.
func (f *faultInjector) damageDisk(h *host, damage func()) bool {
	if !h.isDiskDamaged && f.countDamagedDisks() >= f.nodeCount/2 {
		return false
	}
	h.crash(vfs.KeepUnsynced)
	h.isDiskDamaged = true
	f.backup.removeWitness(h.index)
	damage()
	f.scheduleUndo(h.start)
	return true
}

func (f *faultInjector) countDamagedDisks() int {
	count := 0
	for _, h := range f.hosts {
		if h.isDiskDamaged {
			count++
		}
	}
	return count
}

func (f *faultInjector) wipeDisk(h *host) bool {
	return f.damageDisk(h, func() { h.disk = vfs.NewMemory(f.random.Uint64()) })
}

// corruptDisk flips one bit of a running node's files. After a power loss, damage
// to the last record would look like a torn write: a rollback by one record.
func (f *faultInjector) corruptDisk(h *host) bool {
	return h.process != nil && f.damageDisk(h, func() {
		paths := listFiles(h.disk, dataDirectory)
		if err := f.flipRandomBit(h.disk, pick(f.random, paths...)); err != nil {
			f.failf("corrupt the disk of node %d: %w", h.index, err)
		}
	})
}

func listFiles(disk vfs.FS, path string) []string {
	names, err := disk.ReadDir(path)
	if err != nil {
		return []string{path} // not a directory
	}
	var paths []string
	for _, name := range names {
		paths = append(paths, listFiles(disk, filepath.Join(path, name))...)
	}
	return paths
}

func (f *faultInjector) flipRandomBit(disk vfs.FS, path string) error {
	content, err := vfs.ReadFile(disk, path)
	if err != nil || len(content) == 0 {
		return err
	}
	file, err := disk.OpenFile(path, 0)
	if err != nil {
		return err
	}
	offset := f.random.IntN(len(content))
	f.logf("flip a bit at offset %d of %s", offset, path)
	_, err = file.WriteAt([]byte{content[offset] ^ 1<<f.random.IntN(8)}, int64(offset))
	return errors.Join(err, file.Sync(), file.Close())
}

// diskBackup is an old copy of a disk. A nil *diskBackup has no witnesses.
type diskBackup struct {
	owner   *host
	disk    *vfs.Memory
	version consensus.DiskVersion // at least that of disk
	// witnesses have durably recorded a newer version.
	witnesses []int
}

// isOutdatedAt reports whether p knows of a version above the backup's, and is
// not yet a witness.
func (b *diskBackup) isOutdatedAt(p *process) bool {
	return b != nil && p.host != b.owner && !slices.Contains(b.witnesses, p.index) &&
		p.node.Status().Consensus.Lanes[b.owner.index].Disk.Compare(b.version) > 0
}

func (b *diskBackup) addWitness(p *process) {
	if !slices.Contains(b.witnesses, p.index) {
		b.witnesses = append(b.witnesses, p.index)
	}
}

func (b *diskBackup) removeWitness(node int) {
	if b != nil {
		b.witnesses = slices.DeleteFunc(b.witnesses, func(witness int) bool { return witness == node })
	}
}

// rollBackDisk alternates between taking a backup and restoring it. It restores
// one only if every majority has a witness.
func (f *faultInjector) rollBackDisk(h *host) bool {
	backup := f.backup
	if f.countDamagedDisks() > 0 {
		return false
	}
	if backup == nil && h.process != nil {
		version := h.process.node.Status().Consensus.Lanes[h.index].Disk
		version.Position++ // a write may be in progress
		f.backup = &diskBackup{owner: h, disk: h.disk.Clone(), version: version}
	}
	if backup == nil || len(backup.witnesses) < f.getMajority() {
		return false
	}
	f.backup = nil
	return f.damageDisk(backup.owner, func() {
		backup.owner.disk = backup.disk
		backup.disk.Crash(f.drawCrashMode())
	})
}
