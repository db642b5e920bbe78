package simulation

import (
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// These faults keep replicas from learning of deletes through the log, while clients read at them.
var _ = register(&faults,
	fault{name: "metadata outage", severity: transient, inject: func(s *simulation, _ *machine) bool {
		defer s.beginMetadataOutage()()
		s.sleepDuringFault()
		return true
	}},
	// The log commits the deletes, and no volume server hears of that.
	fault{name: "unanswered deletes", severity: transient, inject: func(s *simulation, _ *machine) bool {
		volume, replicas := s.drawReplicaSet()
		if replicas == nil {
			return false
		}
		defer s.cutLinks(s.listMachines(metadataRole), s.listMachines(volumeRole))()
		s.deleteAndReadAt(volume, replicas, s.drawDuration(5*time.Second))
		return true
	}},
	// One to three replicas are replaced, if the fault lasts, and still reach each other and the clients.
	fault{name: "replicas without the log", severity: transient, inject: func(s *simulation, _ *machine) bool {
		volume, replicas := s.drawReplicaSet()
		if replicas == nil {
			return false
		}
		isolated, others := drawSubset(s, replicas, 1+s.random.IntN(len(replicas))), s.listMachines(metadataRole)
		if s.drawOneIn(2) {
			others = append(others, filterElements(s.listMachines(volumeRole), func(m *machine) bool { return !slices.Contains(replicas, m) })...)
		}
		s.logf("%v are cut off from %v", isolated, others)
		defer s.cutBothWays(isolated, others)()
		if s.drawOneIn(2) { // The scheduler does not by itself replace a large part of the servers.
			for _, m := range isolated {
				_ = s.runAdmin(5*time.Second, "move %d %s --immediate --no-wait", volume, m)
			}
		}
		s.deleteAndReadAt(volume, replicas, s.drawDuration(3*repairGracePeriod))
		return true
	}},
)

// drawReplicaSet returns the volume of a live file and its servers, or no servers.
func (s *simulation) drawReplicaSet() (volume uint32, servers []*machine) {
	for _, f := range drawSubset(s, s.listLiveFiles(), 1) {
		for _, replica := range s.getVolume(f.volume).GetReplicas() {
			if server := s.findMachine(replica.Address); server != nil {
				volume, servers = f.volume, append(servers, server)
			}
		}
	}
	return volume, servers
}

// deleteAndReadAt deletes files of volume for duration. It looks each up, and then reads it at all of servers.
func (s *simulation) deleteAndReadAt(volume uint32, servers []*machine, duration time.Duration) {
	var deletes []<-chan struct{}
	for endTime := harness.GetElapsed() + duration; harness.GetElapsed() < endTime; s.sleepUpTo(duration/4 + time.Millisecond) {
		for _, f := range drawSubset(s, filterElements(s.listLiveFiles(), func(f *file) bool { return f.volume == volume }), 1) {
			route := drawElement(s, append(s.listMachines(volumeRole), servers...)).address
			deletes = append(deletes, s.startTask(func() { s.deleteFile(f, route) }))
			s.sleepUpTo(300 * time.Millisecond)
			s.lookUpFile(f, drawElement(s, s.metadataAddresses))
			for _, server := range servers {
				s.readFile(f, server.address)
			}
		}
	}
	s.waitForTasks(deletes...)
}
