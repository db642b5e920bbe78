package simulation

import (
	"bytes"
	"slices"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

// requireSyncedSetting follows a command whose setting a rebuild must keep, also after a power loss at this instant.
func (s *simulation) requireSyncedSetting(value string) {
	hasSynced := func(d *disk) bool {
		device := d.copyDevice(vfs.DropUnsynced)
		names, _ := device.ReadDir("/data") // A new disk has no directory.
		return slices.ContainsFunc(names, func(name string) bool {
			data, _ := vfs.ReadFile(device, "/data/"+name)
			return bytes.Contains(data, []byte(value))
		})
	}
	servers := filterElements(s.listMachines(volumeRole), func(m *machine) bool { return slices.ContainsFunc(m.disks, hasSynced) })
	// A destructive fault may have struck one server since its sync, and a disk swap may have put both disks into one.
	if len(servers) == 0 || s.round.severity < destructive && len(filterElements(listDisks(servers), hasSynced)) < replicaset.Quorum {
		s.failf("Synced settings: the command has succeeded, but only the disks of %v have synced %q", servers, value)
	}
}
