package recovery

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// This file has the volume ids for which a plan has no volume. They never count as dropped, or a server that returns would erase them.

// skipVolumesBelow records the ids from cluster.NextVolume up to id as unknown. isVacant holds for them if every disk is a source.
func (p *planner) skipVolumesBelow(id uint32, isVacant bool) {
	if first := p.cluster.NextVolume; first < id {
		p.cluster.UnknownVolumes = append(p.cluster.UnknownVolumes, &metadata.VolumeRange{First: first, Last: id - 1, IsVacant: isVacant})
		p.summary.UnknownVolumeCount += uint64(id - first)
	}
	p.cluster.NextVolume = id
}

// mayHaveFiles reports whether report has a trace of a file that is not deleted.
func mayHaveFiles(report *protocol.Evidence) bool {
	return len(report.Shards) > 0 || len(report.Committed) > 0 ||
		slices.ContainsFunc(report.Replicas, func(replica *protocol.StoredReplica) bool { return len(replica.Stored) > 0 })
}

// decideUnknownVolumes makes the unknown ids get 404 if no absent disk can have their volumes. It follows summarizeServers.
func (p *planner) decideUnknownVolumes(sources []*source) {
	knowsAllDisks := p.knowsAllDisks(sources)
	hasEveryDisk := knowsAllDisks && len(p.summary.AbsentServers) == 0
	if hasEveryDisk {
		p.summary.UnknownVolumeCount = 0
	}
	for _, ids := range p.cluster.UnknownVolumes {
		ids.IsVacant = ids.IsVacant && hasEveryDisk
		ids.AwaitsListedDisks = knowsAllDisks && !ids.IsVacant
		if hasEveryDisk && !ids.IsVacant {
			p.summary.UnknownVolumeCount += uint64(ids.Last-ids.First) + 1
		}
	}
}

// knowsAllDisks reports whether each disk that can have a volume of the last log is a source, or counts as absent.
func (p *planner) knowsAllDisks(sources []*source) bool {
	list := p.servers.list
	if !list.GetIsComplete() || len(p.predecessors) == 0 {
		return false
	}
	incarnation := p.predecessors[0]
	if list.Position.GetIncarnation() != incarnation || list.Position.GetRecoveryCount()+1 != p.recoveryCount {
		return false
	}
	// A disk syncs its position before it creates a replica, and the list only seconds later.
	var newest *history.Position
	for _, described := range sources {
		for _, position := range described.Positions {
			if position.Incarnation == incarnation && history.ComparePositions(position, newest) > 0 {
				newest = position
			}
		}
	}
	return !newest.GetIsRestoring() && !slices.ContainsFunc(list.OtherDisks, func(disk uint64) bool { return p.servers.byDisk[disk] == nil })
}
