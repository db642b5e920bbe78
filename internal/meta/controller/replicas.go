package controller

import (
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
)

// replicaAssessor defines the condition of a replica for every part of the status. It serves one request.
type replicaAssessor struct {
	state *metadata.State
	lag   *lagSample
	disks map[uint64]diskView
	// members is the cache of listMembers.
	members map[*metadata.Group][]memberView
}

// diskView is what an assessment needs of a disk. The zero value is a missing disk.
type diskView struct {
	server                 *metadata.Server
	failureDomain          int
	isAvailable, isHealthy bool
}

// replicaCondition is what the metadata knows about the files of a replica.
type replicaCondition struct {
	isAvailable bool
	// isVerified is set if reportedCount is current, or the volume has no file that it could miss.
	isVerified bool
	// reportedCount is the number of live files that the replica says it lacks. It does not name them.
	reportedCount uint32
	// missed are those that it lacks by the held bitmap, which needs no cooperation of its server.
	missed metadata.UnheldFiles
}

func (c *Controller) newReplicaAssessor() *replicaAssessor {
	assessor := &replicaAssessor{state: c.state, lag: c.lag.getSample(), disks: map[uint64]diskView{}, members: map[*metadata.Group][]memberView{}}
	servers := c.state.Servers()
	_, domains := scheduler.NumberFailureDomains(c.state, servers)
	for _, server := range servers {
		for _, disk := range c.state.ListDiskConditions(server) {
			if !disk.Missing {
				assessor.disks[disk.ID] = diskView{
					server: server, failureDomain: domains[server.ID], isHealthy: disk.Health == metadata.DiskHealthy,
					isAvailable: disk.Health != metadata.DiskFailed && c.health.isReachable(server.ID),
				}
			}
		}
	}
	return assessor
}

// isAvailable reports whether a reachable server can open the replica on a working disk.
func (a *replicaAssessor) isAvailable(volume *metadata.Volume, replica metadata.ReplicaPlacement) bool {
	disk := a.disks[replica.Disk]
	return disk.isAvailable && !disk.server.IsShadowed(volume, replica.ID)
}

func (a *replicaAssessor) assessReplica(status metadata.VolumeStatus, replicaIndex int) (condition replicaCondition) {
	replica, report := status.Replicas[replicaIndex], &status.Statuses[replicaIndex]
	disk := a.disks[replica.Disk]
	condition.isAvailable = a.isAvailable(status.Volume, replica)
	condition.isVerified = status.LiveCount == 0 || a.lag.precedesVolume(status.ID) || disk.isHealthy && report.IsMissingCountKnown(disk.server)
	if report.MissingCount != protocol.UnknownMissingCount {
		condition.reportedCount = min(report.MissingCount, status.LiveCount)
	}
	if !report.Complete {
		condition.missed = a.lag.listMissedFiles(a.state, status.ID, replica.ID)
	}
	return condition
}

// isVerifiedCopy reports whether the replica can serve every live file but those of missed.
func (c *replicaCondition) isVerifiedCopy() bool {
	return c.isAvailable && c.isVerified && c.reportedCount == 0
}

// countMissingFiles returns the number of live files that the replica is known to lack.
func (c *replicaCondition) countMissingFiles() uint32 {
	return max(c.reportedCount, uint32(c.missed.Count()))
}

// copySet has the missed files of each replica that has all the other files of a volume.
type copySet []metadata.UnheldFiles

// countCopies returns the number of copies of the file that has the fewest.
func (s copySet) countCopies() int {
	return len(s) - s.countMaxOverlap(nil)
}

// countMaxOverlap returns the largest number of replicas that lack the same file, which is one of files unless that is nil.
func (s copySet) countMaxOverlap(files metadata.UnheldFiles) (replicaCount int) {
	for index, missed := range s {
		if files != nil {
			missed = missed.Intersect(files)
		}
		if len(missed) > 0 {
			replicaCount = max(replicaCount, 1+s[index+1:].countMaxOverlap(missed))
		}
	}
	return replicaCount
}
