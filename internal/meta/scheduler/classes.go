package scheduler

import (
	"errors"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// The zero class always has writable volumes. Every other class has them only while it is in use (journal/collections.md).
const (
	// minClassVolumeCount leaves a class a volume while another is drained.
	minClassVolumeCount = 2
	// classIdleTimeout is the time without a commit after which a volume is drained. A class with rare uploads so
	// leaves at most 48 volumes a day. crowdedIdleTimeout replaces it while no volume can be created.
	classIdleTimeout   = time.Hour
	crowdedIdleTimeout = 2 * time.Minute
	// A volume reserves the space for classFillTime of its class's uploads, and at least a disk's capacity over classVolumesPerDisk.
	classFillTime       = time.Minute
	classVolumesPerDisk = 256
	// classSpareTime of uploads have spare volumes. It outlasts the loss of a metadata node.
	classSpareTime = 2 * time.Second
)

// ClassDemand is what the assigns of a class other than the zero class need.
type ClassDemand struct {
	Class collection.Class
	// Rack, unless empty, must have a replica of one volume.
	Rack string
	// VolumeCount is the number of volumes that the load should be spread over.
	VolumeCount    int
	BytesPerSecond float64
}

// classVolumes has the volumes that stay writable after this round, except those of the zero class.
type classVolumes struct {
	byClass map[collection.Class][]metadata.VolumeStatus
	count   int
	// isCrowded is the cache of isCrowded.
	isCrowded *bool
}

func (c *classVolumes) add(status metadata.VolumeStatus) {
	if c.byClass == nil {
		c.byClass = map[collection.Class][]metadata.VolumeStatus{}
	}
	c.byClass[status.Class] = append(c.byClass[status.Class], status)
	c.count++
}

// PlanClassCreations returns command, which may be nil, with the volumes that demands lack. It must follow PlanCreations, if that is called.
func (p *Planner) PlanClassCreations(command *metadata.CreateVolumes, demands []ClassDemand) *metadata.CreateVolumes {
	if len(demands) == 0 {
		return command
	}
	// PlanCreations gives each disk a volume of the zero class. The others go where the fewest of all classes are.
	for _, statuses := range p.classes.byClass {
		for _, status := range statuses {
			for _, replica := range status.Replicas {
				p.getDisk(replica).writableCount++
			}
		}
	}
	volumes, isPlanned := command.GetVolumes(), map[collection.Class]bool{}
	for _, demand := range demands {
		if !isPlanned[demand.Class] {
			created := p.planClass(demand, min(maxCreationsPerRound-len(volumes), maxWritableCount-p.classes.count))
			volumes, isPlanned[demand.Class] = append(volumes, created...), len(created) > 0
			p.classes.count += len(created)
		}
	}
	if len(volumes) == 0 {
		return nil
	}
	return &metadata.CreateVolumes{ExpectedNextVolume: p.nextVolume, Volumes: volumes}
}

// classSupply sums up the writable volumes of a class.
type classSupply struct {
	healthyCount, usableCount int
	hasRack                   bool
	usedServers               map[uint32]bool
}

func (s *classSupply) add(disks []*disk, rack string) {
	availableCount, isHealthy := 0, true
	for _, d := range disks {
		if d.isAvailable() {
			availableCount++
		}
		isHealthy, s.usedServers[d.server.ID] = isHealthy && d.takesUploads(), true
		s.hasRack = s.hasRack || d.server.Rack == rack && d.takesUploads()
	}
	if isHealthy {
		s.healthyCount++
	}
	if replicaset.HasUploadQuorum(availableCount) {
		s.usableCount++
	}
}

func (p *Planner) planClass(demand ClassDemand, limit int) (volumes []*metadata.NewVolume) {
	supply := classSupply{hasRack: demand.Rack == "", usedServers: map[uint32]bool{}}
	sizeBytes := p.config.VolumeSizeBytes
	for _, status := range p.classes.byClass[demand.Class] {
		disks := make([]*disk, len(status.Replicas))
		for index, replica := range status.Replicas {
			disks[index] = p.getDisk(replica)
		}
		supply.add(disks, demand.Rack)
		sizeBytes = max(status.SizeLimitBytes, 1)
	}
	targetCount := max(minClassVolumeCount, min(demand.VolumeCount, len(p.disks)/replicaset.VoterCount))
	targetCount += int(demand.BytesPerSecond * classSpareTime.Seconds() / float64(sizeBytes))
	for len(volumes) < limit {
		var volume *metadata.NewVolume
		disks := p.chooseClassCopyset(&supply, demand.Rack, targetCount)
		if len(disks) == replicaset.VoterCount {
			volume = p.reserveVolumeUpTo(disks, max(disks[0].CapacityBytes/classVolumesPerDisk, uint64(demand.BytesPerSecond*classFillTime.Seconds())))
		} else if disks = p.chooseSharedClassCopyset(&supply, demand.Rack); disks != nil {
			volume = p.reserveSharedVolume(disks)
		} else {
			break
		}
		supply.add(disks, demand.Rack)
		volume.Class = demand.Class.Encode()
		volumes = append(volumes, volume)
	}
	if demand.Class.Collection == protocol.IndexCollection && supply.usableCount == 0 && len(volumes) < limit {
		if volume := p.planOvercommittedVolume(); volume != nil {
			volume.Class = demand.Class.Encode()
			volumes = append(volumes, volume)
		}
	}
	return volumes
}

// chooseClassCopyset returns fewer disks than a replica set if the class needs no volume, or can get none.
func (p *Planner) chooseClassCopyset(supply *classSupply, rack string, targetCount int) []*disk {
	isEligible := func(d *disk) bool { return d.getPlacementHealth() == Reachable && d.canTakeVolume() }
	if !supply.hasRack {
		if first := p.extendCopyset(nil, func(d *disk) bool { return isEligible(d) && d.server.Rack == rack }); len(first) > 0 {
			if disks := p.chooseCopyset(first[:1], Reachable); len(disks) == replicaset.VoterCount {
				return disks
			}
		}
	}
	if supply.healthyCount >= targetCount {
		return nil
	}
	// The first disk is on a server that the class does not use yet. The others follow the rules of all volumes.
	unused := p.extendCopyset(nil, func(d *disk) bool { return isEligible(d) && !supply.usedServers[d.server.ID] })
	disks := p.chooseCopyset(unused[:min(1, len(unused))], Reachable)
	if len(disks) < replicaset.VoterCount && replicaset.HasUploadQuorum(len(disks)) && supply.usableCount < targetCount {
		return p.completeDegradedCopyset(disks, supply.usableCount)
	}
	return disks
}

// chooseSharedClassCopyset is chooseSharedCopyset for a class that lacks its first volumes, or one in rack.
func (p *Planner) chooseSharedClassCopyset(supply *classSupply, rack string) []*disk {
	if !supply.hasRack {
		first := p.extendCopyset(nil, func(d *disk) bool { return d.server.Rack == rack && d.takesUploads() && d.canTakeSharedVolume() })
		if len(first) > 0 {
			return p.chooseSharedCopyset(first[:1], supply.usableCount)
		}
	}
	if supply.usableCount >= minClassVolumeCount {
		return nil
	}
	return p.chooseSharedCopyset(nil, supply.usableCount)
}

// isIdle reports whether a writable volume of a class other than the zero class should be drained for lack of uploads.
func (v *volumePlanner) isIdle() bool {
	return !v.Class.IsZero() && (v.ages.Commit >= classIdleTimeout || v.ages.Commit >= crowdedIdleTimeout && v.isCrowded())
}

// isCrowded reports whether writable volumes hold the space or the count that a new one would need.
func (p *Planner) isCrowded() bool {
	if p.classes.isCrowded == nil {
		p.classes.isCrowded = new(p.classes.count >= maxWritableCount/2 || errors.Is(p.CheckCreation(), ErrNoVolumeSpace))
	}
	return *p.classes.isCrowded
}
