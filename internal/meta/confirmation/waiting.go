package confirmation

import (
	"math"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/cluster/readstate"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// ListWaitingVolumes returns, by the name of their state, the ids of the volumes whose refusals no running replica can end.
func (s *Service) ListWaitingVolumes() map[string][]uint32 {
	waiting, counter := map[string][]uint32{}, s.config.State.NewShardCounter(s.hasMemberDisk)
	for _, volume := range s.config.State.ListVolumes(0, math.MaxInt) {
		if state := s.predictState(volume, counter.CountShards(volume)); state.IsWaiting() {
			waiting[state.String()] = append(waiting[state.String()], volume.ID)
		}
	}
	return waiting
}

// predictState returns the state that volume has once its available replicas have confirmed it. shardCount of its shards are on listed disks.
func (s *Service) predictState(volume *metadata.Volume, shardCount int) readstate.State {
	hasDisk := func(replica metadata.ReplicaPlacement) bool {
		return s.config.State.Server(replica.Server).HasDisk(replica.Disk) && !isIndexLearner(replica)
	}
	return readstate.Volume{
		LacksAllDisks:    !slices.ContainsFunc(volume.Replicas, hasDisk) && shardCount == 0,
		LacksShards:      s.lacksShards(volume, shardCount),
		HasQuorum:        volume.ID >= s.config.State.GetLastRestart().GetNextVolume() || volume.HasConfirmationQuorum(s.canConfirm(volume)),
		HasDisputedFiles: s.countDisputedFiles(volume) > 0, MayLackFiles: volume.MayLackFiles && !s.canRestoreComplete(volume), IsWaived: volume.IsWaived,
	}.State()
}

// canRestoreComplete reports whether a restore is filling volume, and the replicas that are not declared lost suffice for its uploads.
func (s *Service) canRestoreComplete(volume *metadata.Volume) bool {
	if !volume.IsBeingRestored() {
		return false
	}
	survivorCount := 0
	for _, replica := range volume.Replicas {
		if replicaset.IsInitial(replica.ID) && !s.config.State.IsDiskLost(replica.Server, replica.Disk) {
			survivorCount++
		}
	}
	return replicaset.HasUploadQuorum(survivorCount)
}

// canConfirm holds for a replica of volume that is available, or that confirmed it while it was.
func (s *Service) canConfirm(volume *metadata.Volume) replicaset.Predicate {
	state := s.config.State
	return func(index int) bool {
		replica := volume.Replicas[index]
		if server := state.Server(replica.Server); s.config.IsReachable(server.ID) && server.HasDisk(replica.Disk) {
			return true
		}
		return state.HasReplicaConfirmed(volume.ID, replica.ID)
	}
}

func (s *Service) countDisputedFiles(volume *metadata.Volume) (fileCount uint32) {
	for _, key := range volume.DisputedKeys {
		if s.config.State.FileState(volume.ID, key) == metadata.Saved {
			fileCount++
		}
	}
	return fileCount
}

var waitingVolumesDescription = prometheus.NewDesc("smalti_cluster_waiting_volumes",
	"Volumes that refuse some or all reads until disks return, or an operator runs smalti admin accept-loss.", []string{"state"}, nil)

func (s *Service) collectMetrics(output chan<- prometheus.Metric) {
	waiting := s.ListWaitingVolumes()
	for state := readstate.Lost; state.IsWaiting(); state++ {
		output <- prometheus.MustNewConstMetric(waitingVolumesDescription, prometheus.GaugeValue, float64(len(waiting[state.String()])), state.String())
	}
}
