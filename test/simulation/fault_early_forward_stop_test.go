package simulation

import (
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// The operator takes the migration for complete. Once a volume is cut over, the command must refuse until all are.
var _ = register(&faults, fault{name: "early end of the forwarding", severity: transient, needsDeterminism: true, inject: func(s *simulation, _ *machine) bool {
	injectImport(s, nil)
	if s.old == nil || s.old.mayStopForwarding || s.round.severity == disaster {
		return false
	}
	s.old.mayStopForwarding = true
	before, _ := callMetadata(s, protocol.ListImports, new(protocol.ListImportsRequest))
	if len(before.GetSettings().GetOldMasters()) == 0 {
		s.old.mayStopForwarding = false
		return false
	}
	volumeCount := len(s.old.volumes)
	if err := s.runAdmin(10*time.Second, "forward --stop"); err != nil {
		s.old.mayStopForwarding = !strings.Contains(err.Error(), "--force")
		return true
	}
	after, err := callMetadata(s, protocol.ListImports, new(protocol.ListImportsRequest))
	if err == nil && countCutovers(before) > 0 && countCutovers(after) < volumeCount {
		s.failf("Imported: the forwarding stops after %d of %d cutovers", countCutovers(after), volumeCount)
	}
	s.sleepDuringFault()
	s.old.mayStopForwarding = false
	return s.runAdmin(10*time.Second, "forward %s", oldClusterAddress) == nil
}})

func countCutovers(listing *protocol.ListImportsResponse) int {
	return len(filterElements(listing.Imports, (*protocol.ImportSummary).GetIsSwitched))
}
