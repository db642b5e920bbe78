package simulation

import (
	"sync/atomic"
	"syscall"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// The fault ends with a restart, without which a failed disk does not return to service.
var _ = register(&faults, fault{name: "failing disk", severity: transient, roles: storageRoles, inject: func(s *simulation, target *machine) bool {
	failing := drawElement(s, []vfs.Operation{"", vfs.OperationRead, vfs.OperationWrite, vfs.OperationSync, vfs.OperationSyncDir})
	period := drawElement(s, []int64{1, 1, 7})
	s.logf("one in %d operations %q fails", period, failing)
	var operationCount atomic.Int64
	removeHook := drawElement(s, target.disks).addHook(func(operation vfs.Operation, _ string) error {
		if (failing == "" || operation == failing) && operationCount.Add(1)%period == 0 {
			return syscall.EIO
		}
		return nil
	})
	s.sleepDuringFault()
	removeHook()
	s.crashMachines(drawElement(s, []vfs.CrashMode{vfs.KeepUnsynced, vfs.TearUnsynced}), target)()
	return operationCount.Load() >= period
}})
