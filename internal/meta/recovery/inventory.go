package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

// Servers that were down while they were replaced describe a cluster that no longer exists, and agree with each other.
// They notice only that some server of their time is absent. How many others are is known to the operator alone.

// attendance is what the sources show about the volume servers. Addresses are host:port.
type attendance struct {
	answering []string
	// incomplete has the servers that a source remembers, and that are absent or lack a disk.
	incomplete []string
	// hasSyncedDeletes is set if a source has seen the cluster at version 3 or later, outside a migration.
	hasSyncedDeletes bool
	// hasOnlyDisks is set if no metadata node has a log, and every server has started since it was last in service.
	// The disks may then be those that a declaration of loss gave up, which none of them knows.
	hasOnlyDisks bool
}

// listAbsentServers returns, sorted, the servers that are absent or lack a disk.
func (a attendance) listAbsentServers(request *protocol.PlanRecoveryRequest) []string {
	return subtractAddresses(slices.Concat(a.incomplete, subtractAddresses(request.Inventory, slices.Concat(a.answering, request.UnusedAddresses))), nil)
}

// checkInventory returns the servers that are absent or lack a disk, and an error unless the rebuild may go on without them.
func (a attendance) checkInventory(request *protocol.PlanRecoveryRequest) (absent []string, err error) {
	absent = a.listAbsentServers(request)
	list := strings.Join(absent, ", ")
	switch unlisted := subtractAddresses(a.answering, request.Inventory); {
	case len(request.Inventory) > 0 && len(unlisted) > 0:
		err = fmt.Errorf("these volume servers answer, but the inventory lacks them: %s. Add them in this spelling, or stop them", strings.Join(unlisted, ", "))
	case len(absent) == 0 && len(request.Inventory) == 0 && a.hasOnlyDisks:
		err = errors.New("no metadata node has a log, and every volume server has restarted, so nothing shows that other servers have not replaced these. " +
			"Add --inventory FILE, with the HOST:PORT of every volume server of the cluster on a line")
	case len(absent) == 0:
	case !a.hasSyncedDeletes:
		err = fmt.Errorf("the disks have not completed the migration from cluster version 1 or 2. A delete may be on only one of them, so a rebuild needs every disk. "+
			"Start these volume servers with all their disks: %s", list)
	case len(request.Inventory) == 0:
		err = fmt.Errorf("these volume servers are absent or lack a disk: %s. The present disks may not know of further ones. "+
			"Start them, or add --inventory FILE, with the HOST:PORT of every volume server of the cluster on a line", list)
	case replicaset.CanHideRequest(len(absent)) && len(subtractAddresses(absent, request.AbsentServers)) > 0:
		err = fmt.Errorf("%d volume servers are absent or lack a disk, and may be the only ones with a saved file or a delete. "+
			"Without them, every file gets 503 until you rebuild with them, or accept their loss. Start them, or add --absent %s", len(absent), strings.Join(absent, ","))
	}
	return absent, err
}

// subtractAddresses returns the distinct addresses that are not in excluded, sorted. It ignores case.
func subtractAddresses(addresses, excluded []string) (remaining []string) {
	isSeen := map[string]bool{}
	for _, address := range excluded {
		isSeen[strings.ToLower(address)] = true
	}
	for _, address := range addresses {
		if name := strings.ToLower(address); !isSeen[name] {
			isSeen[name], remaining = true, append(remaining, address)
		}
	}
	slices.Sort(remaining)
	return remaining
}
