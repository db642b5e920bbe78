package simulation

import (
	"path/filepath"
	"slices"
	"syscall"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// Some servers restart while their disks work, but cannot read some kinds of files.
var _ = register(&faults, fault{name: "unreadable files", severity: transient, inject: func(s *simulation, _ *machine) bool {
	servers := drawSubset(s, s.listMachines(volumeRole), drawElement(s, []int{1, maxVolumeServerCount}))
	extensions := drawSubset(s, []string{".data", ".index", ".chunks"}, 1+s.random.IntN(3))
	s.logf("%v cannot read the files %v", servers, extensions)
	var removals []func()
	for _, d := range listDisks(servers) {
		removals = append(removals, d.addHook(func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationRead && slices.Contains(extensions, filepath.Ext(name)) {
				return syscall.EIO
			}
			return nil
		}))
	}
	s.crashMachines(vfs.KeepUnsynced, servers...)()
	s.sleepDuringFault()
	for _, removeHook := range removals {
		removeHook()
	}
	s.crashMachines(vfs.KeepUnsynced, servers...)() // A disk may have been taken out of service.
	return true
}})

func listDisks(machines []*machine) (disks []*disk) {
	for _, m := range machines {
		disks = append(disks, m.disks...)
	}
	return disks
}
