package scheduler

import (
	"slices"
	"time"
)

// maxTransientSilence is the longest silence that is taken for a pause or a restart of a server.
const maxTransientSilence = 10 * time.Second

// Observation is what the planning node has itself observed of a server, beside its Health.
type Observation struct {
	// Silence is how long the server has sent no heartbeat while the node kept up with the log.
	Silence time.Duration
	// IsHealthEstimated is set if the node has observed neither a recent heartbeat nor a silence.
	IsHealthEstimated bool
	// IsStalled is set if a copy to the server has stalled recently, and none has advanced since.
	IsStalled bool
	// IsReplaced is set if the server is unreachable, and a reachable one has registered its address since.
	IsReplaced bool
	// IsReturnExpected keeps the replicas of a Dead server from being replaced, except in volumes without a spare copy.
	IsReturnExpected bool
	// IsExcludedFromUploads keeps new volumes and moves away from a Reachable server, unless new volumes need it.
	IsExcludedFromUploads bool
	// ShardStall is how long the server has lacked shards without rebuilding one.
	ShardStall time.Duration
}

// SetObservations must precede the planning.
func (p *Planner) SetObservations(getObservation func(server uint32) Observation) {
	observations := make(map[uint32]Observation)
	for _, d := range p.disks {
		if _, found := observations[d.server.ID]; !found {
			observations[d.server.ID] = getObservation(d.server.ID)
		}
		d.Observation = observations[d.server.ID]
	}
	if p.canOmitExcludedDisks() {
		for _, d := range p.disks {
			d.isAvoided = d.isAvoided || d.IsExcludedFromUploads && d.health == Reachable
		}
	}
}

// canOmitExcludedDisks reports whether the other disks can take two replicas of a new volume, which an upload needs.
func (p *Planner) canOmitExcludedDisks() bool {
	isPreferred := func(d *disk) bool { return !d.IsExcludedFromUploads && d.isEligibleForVolume() }
	first := slices.IndexFunc(p.disks, isPreferred)
	return first >= 0 && slices.ContainsFunc(p.disks, func(d *disk) bool { return isPreferred(d) && !d.sharesDomain(p.disks[first:first+1], p.level) })
}

// isBrieflySilent reports whether the disk is unavailable for a reason that may end within seconds.
func (d *disk) isBrieflySilent() bool {
	return d.health == Unreachable && !d.isLeaving && !d.Missing && d.Silence < maxTransientSilence
}

// hasStopped reports whether the process of the disk's server is taken to have no upload in progress.
func (p *Planner) hasStopped(d *disk) bool {
	return d.health == Dead || d.health == Unreachable && (d.server.IsRevoked() || d.Draining && d.Silence >= p.config.AssignLifetime)
}

// hasDetachedUpload reports whether a server coordinates an upload to the volume without an open replica.
func (p *Planner) hasDetachedUpload(volume uint32) bool {
	if p.detachedUploads == nil {
		p.detachedUploads = make(map[uint32]bool)
		for _, d := range p.disks {
			for _, id := range p.state.LastHeartbeat(d.server.ID).GetDetachedUploadVolumes() {
				p.detachedUploads[id] = p.detachedUploads[id] || !p.hasStopped(d)
			}
		}
	}
	return p.detachedUploads[volume]
}
