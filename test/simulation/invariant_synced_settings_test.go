package simulation

import (
	"bytes"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// requireSyncedSetting follows a command whose setting a rebuild must keep, also after a power loss at this instant.
func (s *simulation) requireSyncedSetting(value string) {
	for _, d := range listDisks(s.listMachines(volumeRole)) {
		device := d.copyDevice(vfs.DropUnsynced)
		names, _ := device.ReadDir("/data") // A new disk has no directory.
		for _, name := range names {
			if data, _ := vfs.ReadFile(device, "/data/"+name); bytes.Contains(data, []byte(value)) {
				return
			}
		}
	}
	s.failf("Synced settings: the command has succeeded, but no volume disk has synced %q", value)
}
