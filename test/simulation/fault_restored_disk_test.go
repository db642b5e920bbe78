package simulation

import (
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// A second restore returns to the device that the first one replaced.
var _ = register(&faults, fault{name: "restored disk", severity: destructive, roles: []role{volumeRole}, inject: func(s *simulation, target *machine) bool {
	d := drawElement(s, target.disks)
	backup, wipeCount := d.copyDevice(vfs.DropUnsynced), d.wipeCount
	for range 1 + s.random.IntN(2) {
		s.sleepDuringFault()
		if d.wipeCount != wipeCount {
			return false
		}
		s.logf("restoring a disk of %s", target)
		restorePower := s.cutPower(target)
		d.device, backup = backup, d.device
		s.sleepUpTo(time.Second)
		restorePower()
	}
	return true
}})
