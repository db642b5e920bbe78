package simulation

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// maxServerListAge is the longest interval at which a client fetches the list of servers, and one call.
const maxServerListAge = 11 * time.Second

// All volume disks are cloned to new hosts, while the originals run on without the log. Those serve no deleted
// file, and once they are stopped, the command that the refusal names ends it.
var _ = register(&invariants, invariant{name: "Cloned site", checkAfterConvergence: func(s *simulation) error {
	period := 8
	if s.getOutageReadLease() > 0 {
		period = 2
	}
	if !harness.IsDeterministic || s.maxSeverity == disaster || !s.drawOneIn(period) || !s.isFinalized() {
		return nil
	}
	s.round.severity = max(s.round.severity, transient)
	originals := s.listMachines(volumeRole)
	restoreLinks := s.cutBothWays(originals, s.listMachines(metadataRole))
	clones := s.startClones(originals)
	s.waitUntilResolved(func() error { return s.checkAllReady(clones) })
	files := drawSubset(s, s.listLiveFiles(), 3)
	for _, f := range files {
		s.deleteFile(f, drawElement(s, clones).address)
		s.lookUpFile(f, drawElement(s, s.metadataAddresses))
		for _, original := range originals {
			s.readFile(f, original.address)
		}
	}
	if s.getOutageReadLease() > 0 {
		s.deleteAfterFalseConfirmation(files, originals, clones)
	}
	restartOriginals := s.crashMachines(vfs.KeepUnsynced, originals...)
	restoreLinks()
	s.deleteWithConfirmation(files, clones)

	s.logf("the disks of the clones return to the original hosts")
	s.crashMachines(vfs.KeepUnsynced, clones...)
	for index, original := range originals {
		original.disks = clones[index].disks
	}
	s.machines = filterElements(s.machines, func(m *machine) bool { return !slices.Contains(clones, m) })
	restartOriginals()
	s.waitUntilResolved(func() error { return s.checkAllReady(originals) })
	s.sleep(maxServerListAge) // Every address in the list of a client is outdated.
	if err := s.runAdmin(10*time.Second, "confirm-stopped %s", strings.Trim(fmt.Sprint(clones), "[]")); err != nil {
		return err
	}
	s.waitForConvergence()
	return nil
}})

// startClones starts a machine at a new address for each of originals, on copies of its disks.
func (s *simulation) startClones(originals []*machine) (clones []*machine) {
	s.logf("cloning %v", originals)
	for _, original := range originals {
		clone := &machine{address: "clone-" + original.address, role: volumeRole, zone: original.zone, rack: original.rack}
		for _, d := range original.disks {
			clone.disks = append(clone.disks, &disk{device: d.copyDevice(vfs.DropUnsynced), syncLatency: d.syncLatency})
		}
		s.startVolumeServer(clone)
		clones = append(clones, clone)
	}
	return clones
}

func (s *simulation) checkAllReady(machines []*machine) (err error) {
	for _, m := range machines {
		err = errors.Join(err, s.checkReady(m))
	}
	return err
}

// deleteWithConfirmation repeats the deletes of files at servers until they get 202, and runs the command that a refusal names.
func (s *simulation) deleteWithConfirmation(files []*file, servers []*machine) {
	s.waitUntilResolved(func() error {
		for _, f := range files {
			a := s.deleteFile(f, drawElement(s, servers).address)
			if _, addresses, found := strings.Cut(a.errorText, protocol.ConfirmStoppedCommand); found {
				s.monitor.addCount("deletes that wait for an operator's confirmation")
				_ = s.runAdmin(10*time.Second, "confirm-stopped %s", addresses) // The next refusal repeats it.
			}
			if a.status != http.StatusAccepted {
				return errors.New(a.String())
			}
		}
		return nil
	})
}
