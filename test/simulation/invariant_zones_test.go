package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// Whatever the round did, a healthy cluster has each volume in three zones. It then survives the loss of one, and copies nothing.
var _ = register(&invariants, invariant{name: "Zones", checkAfterConvergence: func(s *simulation) error {
	if !s.hasZones || !harness.IsDeterministic {
		return nil
	}
	var members *protocol.MembersResponse
	s.waitUntilResolved(func() (err error) {
		members, err = callMetadata(s, protocol.Members, new(protocol.Empty))
		return err
	})
	if version.Cluster(members.ClusterVersion) < version.Cluster4 {
		return nil // Zones take effect with the finalize.
	}
	var before []*protocol.VolumeDetail
	s.waitUntilResolved(func() (err error) {
		before, err = s.listVolumes()
		return errors.Join(err, s.checkZonePlacement(before), checkHealth(s))
	})
	if !s.drawOneIn(3) {
		return nil
	}
	zone := drawElement(s, s.listMachines(volumeRole)).zone
	s.logf("%s loses power", zone)
	restorePower := s.cutPower(filterElements(s.machines, func(m *machine) bool { return m.zone == zone })...)
	for endTime := harness.GetElapsed() + 3*repairGracePeriod; harness.GetElapsed() < endTime; s.sleepUpTo(4 * time.Second) {
		a := s.uploadNewFile()
		if a.isSuccess() && s.drawOneIn(2) {
			a = s.deleteFile(a.file, gatewayAddress)
		}
		if !a.isSuccess() {
			return fmt.Errorf("a request fails without %s: %v", zone, a)
		}
	}
	after, err := s.listVolumes()
	if err := errors.Join(err, s.readFiles(s.listLiveFiles())); err != nil {
		return fmt.Errorf("without %s: %w", zone, err)
	}
	if err := s.checkZonePlacement(filterElements(after, func(volume *protocol.VolumeDetail) bool { return volume.Id <= before[len(before)-1].Id })); err != nil {
		return fmt.Errorf("the loss of %s has started a move: %w", zone, err)
	}
	restorePower()
	s.waitForConvergence()
	return nil
}})

// checkZonePlacement requires exactly one replica in each zone.
func (s *simulation) checkZonePlacement(volumes []*protocol.VolumeDetail) error {
	for _, volume := range volumes {
		var zones []string
		for _, replica := range volume.Replicas {
			if m := s.findMachine(replica.Address); m != nil {
				zones = append(zones, m.zone)
			}
		}
		if slices.Sort(zones); volume.LiveFileCount > 0 && (len(zones) != zoneCount || len(slices.Compact(zones)) != zoneCount) {
			return fmt.Errorf("a volume lacks one replica in each zone: %v", volume)
		}
	}
	return nil
}
