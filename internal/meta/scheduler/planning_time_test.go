package scheduler

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

var plannedVolumeCount = flag.Int("planned-volumes", 3_000_000, "the number of volumes in TestPlanningTimeOfAFullSite")

// cloneVolumes adds volumeCount sealed volumes on the copysets of the writable ones, without the cost of their planning.
func (s *site) cloneVolumes(volumeCount int, sizeBytes uint64) {
	templates := s.WritableVolumes()
	for index := range volumeCount {
		volume := s.NewVolume(sizeBytes)
		for _, replica := range templates[index%len(templates)].Replicas {
			disks := s.Server(replica.Server).Disks
			volume.Replicas = append(volume.Replicas, &metadata.Placement{Server: replica.Server, Disk: disks[s.random.IntN(len(disks))].ID})
		}
		result := s.Apply(&metadata.CreateVolumes{ExpectedNextVolume: s.NextVolumeID(), Volumes: []*metadata.NewVolume{volume}}).(metadata.CreateResult)
		require.NoError(s.t, result.Err)
		s.sealVolume(result.FirstVolume, sizeBytes)
	}
}

func TestPlanningTimeOfAFullSite(t *testing.T) {
	if !*runsFullSite {
		t.Skip("needs -full-site; see make test-durability")
	}
	const rackCount, roundVolumeCount = 99, 4096
	s := newSite(t, 2000, rackCount, 12, 18e12)
	measureTime := func(label string, run func()) {
		startTime, moveCount := time.Now(), s.moveCount
		run()
		t.Logf("%s: %v, %d moves", label, time.Since(startTime).Round(time.Millisecond), s.moveCount-moveCount)
	}
	// The second round has the same volumes, whose moves now wait for busy disks.
	measureRounds := func(label string, volumes []*metadata.Volume) {
		for range 2 {
			measureTime(label, func() { s.planVolumes(volumes[:min(len(volumes), roundVolumeCount)]) })
		}
	}
	measureTime("first 512 creations", func() { s.createVolumes(0) })
	for len(s.createVolumes(0)) > 0 {
	}
	measureTime("setup", func() { s.cloneVolumes(*plannedVolumeCount, 25e9) })
	measureTime("idle round", func() {
		planner := s.newPlanner()
		require.NoError(t, planner.CheckCreation())
		planner.PlanCreations(0)
	})
	measureTime("copyset index", func() { s.copysets.rebuild(s.State) })
	listSealedVolumes := func(part int) []*metadata.Volume {
		return s.ListVolumes(s.NextVolumeID()-uint32(part*roundVolumeCount), roundVolumeCount)
	}
	measureRounds("round of sealed volumes", listSealedVolumes(1))
	s.advanceCopies(24 * time.Hour)

	s.setZoneHealth("0", Dead, Observation{IsReturnExpected: true})
	measureTime("512 creations without a zone", func() { s.createVolumes(0) })
	measureRounds("round without a zone", listSealedVolumes(2))
	s.setZoneHealth("0", Reachable, Observation{})

	for index := range 200 {
		s.addServer(rackCount + index%(3*siteZoneCount))
	}
	measureRounds("round with 200 empty servers", listSealedVolumes(3))
	s.advanceCopies(24 * time.Hour)

	var degraded []*metadata.Volume
	for _, server := range s.Servers() {
		if server.Rack == "0" {
			s.health[server.ID] = Dead
			volumes, _ := s.ListServerVolumes(server.ID, 0, roundVolumeCount/16)
			degraded = append(degraded, volumes...)
		}
	}
	measureRounds("round of a lost rack", degraded)
}
