package simulation

import (
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
)

var _ = register(&faults,
	// The server keeps running, so only a read or the scrub finds the damage.
	newShardFault("corrupt shards", func(s *simulation, target *machine, d *disk) bool {
		files := readStripeFiles(d.device)
		paths := slices.Sorted(maps.Keys(files))
		for _, path := range drawSubset(s, paths, 3) {
			content, other := slices.Clone(files[path]), files[drawElement(s, paths)]
			offset := s.random.IntN(len(content))
			switch s.random.IntN(4) {
			case 0:
				content[offset]++
			case 1:
				clear(content[offset/shard.BlockSize*shard.BlockSize:])
			case 2:
				content = content[:offset]
			default:
				content = other
			}
			s.overwriteFile(target, d, path, content)
		}
		return true
	}),
	newShardFault("lost shards", func(s *simulation, target *machine, d *disk) bool {
		defer s.cutPower(target)()
		for _, path := range drawSubset(s, slices.Sorted(maps.Keys(readStripeFiles(d.device))), 1+s.random.IntN(5)) {
			s.logf("removing %s", path)
			require.NoError(s.t, errors.Join(d.device.Remove(path), d.device.SyncDir("/data")))
		}
		return true
	}),
	// Only the shards and manifests are restored, so the disk is not recognized as an outdated copy. Erased ones return.
	newShardFault("restored shards", func(s *simulation, target *machine, d *disk) bool {
		backup, wipeCount := readStripeFiles(d.device), d.wipeCount
		s.sleepUpTo(2 * repairGracePeriod)
		if d.wipeCount != wipeCount || !slices.Contains(target.disks, d) || d.fullCount > 0 {
			return false
		}
		defer s.cutPower(target)()
		for _, path := range slices.Sorted(maps.Keys(readStripeFiles(d.device))) {
			require.NoError(s.t, d.device.Remove(path))
		}
		for _, path := range slices.Sorted(maps.Keys(backup)) {
			s.overwriteFile(target, d, path, backup[path])
		}
		return true
	}),
)

// newShardFault calls inject with a disk of the target once that has a shard.
func newShardFault(name string, inject func(s *simulation, target *machine, d *disk) bool) fault {
	return fault{name: name, severity: destructive, needsStripes: true, roles: []role{volumeRole}, inject: func(s *simulation, target *machine) bool {
		for range 10 {
			if disks := filterElements(target.disks, func(d *disk) bool { return len(readStripeFiles(d.device)) > 0 && d.fullCount == 0 }); len(disks) > 0 {
				return inject(s, target, drawElement(s, disks))
			}
			s.sleep(2 * time.Second)
		}
		return false
	}}
}

// readStripeFiles returns the content of the shards and manifests of device, by path.
func readStripeFiles(device *vfs.Memory) map[string][]byte {
	files, snapshot := map[string][]byte{}, device.Clone()
	names, _ := snapshot.ReadDir("/data") // A new disk has no directory.
	for _, name := range names {
		if strings.HasSuffix(name, ".shard") || strings.HasSuffix(name, ".manifest") {
			if content, _ := vfs.ReadFile(snapshot, "/data/"+name); len(content) > 0 {
				files["/data/"+name] = content
			}
		}
	}
	return files
}

func (s *simulation) overwriteFile(owner *machine, d *disk, path string, content []byte) {
	device := d.device
	s.logf("overwriting %s with %d bytes", path, len(content))
	device.SetHook(nil) // The faults of the disk are not for this write, and a hook may sleep.
	defer d.attach(&s.monitor, owner)
	handle, err := device.OpenFile(path, os.O_CREATE|os.O_TRUNC)
	require.NoError(s.t, err)
	_, err = handle.WriteAt(content, 0)
	require.NoError(s.t, errors.Join(err, handle.Sync(), handle.Close(), device.SyncDir("/data")))
}
