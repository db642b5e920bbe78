package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	// skippedVolumeCount exceeds the ids that a loss of the newest volumes can hide.
	skippedVolumeCount = 1 << 16
	// skippedReplicaCount exceeds the moves of a volume that its last present replica may have missed.
	skippedReplicaCount = 1 << 8
	maxListedIDCount    = 10_000
)

// plan is rebuilt metadata, as snapshot records.
type plan struct {
	summary *protocol.RecoveryPlan
	// allNodes install the plan, and nodes are those of them that give evidence.
	allNodes, nodes []*source
	// allServers have answered, whether or not they give evidence.
	allServers    []*source
	recoveryCount uint32
	predecessors  []uint64 // The first is that of the volumes, and continues.
	pages         []*protocol.RecoveryPage
	lastPageBytes int
}

// Put implements replog.RecordWriter.
func (p *plan) Put(key uint64, value []byte) error {
	if len(p.pages) == 0 || p.lastPageBytes >= protocol.RecoveryPageBytes {
		p.pages, p.lastPageBytes = append(p.pages, new(protocol.RecoveryPage)), 0
	}
	page := p.pages[len(p.pages)-1]
	page.Keys, page.Values = append(page.Keys, key), append(page.Values, slices.Clone(value))
	p.lastPageBytes += len(value)
	return nil
}

// Delete implements replog.RecordWriter. A plan has no earlier record to remove.
func (*plan) Delete(uint64) error { return nil }

// planner builds a plan from ranges of volumes, in ascending order.
type planner struct {
	*plan
	sources                        []*source
	servers                        *serverSet
	cluster                        metadata.RecoveredCluster // NextVolume follows the last described volume.
	highestVolume                  uint32
	hasEveryServer, mayLackDeletes bool // As in Evidence.
	hasSyncedDeletes               bool // As in attendance.
	// origins has the source of each evidence in the current range.
	origins map[*protocol.Evidence]*source
	imports importStates
	// usedIDs has, ascending, the ids of the plan's volumes.
	usedIDs []uint32
	// groups has the elements of cluster.Groups, by their code and members.
	groups map[string]*metadata.Group
}

func buildPlan(ctx context.Context, request *protocol.PlanRecoveryRequest, allNodes, servers []*source) (*plan, error) {
	allServers := slices.Clone(servers)
	loss, err := excludeLostSources(allNodes, &servers)
	if err != nil {
		return nil, err
	}
	nodes := loss.nodes
	if len(servers) == 0 {
		return nil, errors.New("only volume servers whose disks were declared lost are running; start the others")
	}
	err = callSources(ctx, slices.Concat(nodes, servers), func(ctx context.Context, target *source) error {
		page, err := protocol.ListEvidence.Call(ctx, target.client, &protocol.ListEvidenceRequest{FirstVolume: 1, EndVolume: 1, Disks: target.listDiskIDs()})
		target.nextVolume = page.GetNextVolume()
		return err
	})
	if err != nil {
		return nil, err
	}
	p, err := newPlanner(nodes, servers)
	if err != nil {
		return nil, err
	}
	p.allNodes, p.allServers, p.cluster.Loss, p.summary.ExcludedSources = allNodes, allServers, loss.record, loss.excluded
	// Disks that were declared lost are not awaited.
	p.servers.addInventory(subtractAddresses(request.Inventory, listServerAddresses(allServers)), request.UnusedAddresses, p.recoveryCount)
	found := p.describeAttendance(servers)
	p.hasEveryServer = len(found.listAbsentServers(request)) == 0
	p.mayLackDeletes = replicaset.CanHideRequest(len(subtractAddresses(found.incomplete, nil)))
	if err := findDivergedSources(ctx, nodes, servers); err != nil {
		return nil, err
	}
	for p.sources = slices.Concat(nodes, servers); len(p.sources) > 0; {
		evidence, err := p.listNextRange(ctx)
		if err != nil {
			return nil, err
		}
		if err := p.addVolumes(ctx, evidence); err != nil {
			return nil, err
		}
	}
	if err := p.excludeUsedIDs(); err != nil {
		return nil, err
	}
	reserved := p.cluster.ImportSettings
	end, skippedCount := uint64(max(p.highestVolume+1, reserved.GetEndReserved())), drawSkippedVolumeCount(p.recoveryCount)
	if end+skippedCount >= math.MaxUint32 {
		return nil, fmt.Errorf("no volume ids are left above %d", end)
	}
	p.skipVolumesBelow(uint32(end + skippedCount))
	p.summary.UnknownVolumeCount -= skippedCount + uint64(reserved.CountReservedIDs())
	p.servers.removeIdentifiedServers(p.recoveryCount)
	p.servers.addRemovedDisks()
	p.cluster.Servers, p.summary.ClusterVersion = p.servers.servers, uint32(p.cluster.Version)
	p.summarizeServers(request, servers)
	if p.summary.PartialVolumeCount > 0 || p.summary.UnprovenVolumeCount > 0 || replicaset.CanHideRequest(len(p.summary.AbsentServers)) {
		p.cluster.Loss.AwaitedDisks = p.servers.listAbsentDisks()
	}
	if err := p.mergeImports(servers); err != nil {
		return nil, err
	}
	p.replaceUnconfirmedCredentials(len(subtractAddresses(slices.Concat(listServerAddresses(servers), p.summary.AbsentServers), nil)))
	p.renewCollectionRevisions()
	return p.plan, p.cluster.WriteTo(p.plan)
}

func listServerAddresses(servers []*source) (addresses []string) {
	for _, server := range servers {
		addresses = append(addresses, server.Location.GetAddress())
	}
	return addresses
}

func (p *planner) describeAttendance(servers []*source) attendance {
	lacking := slices.DeleteFunc(slices.Clone(servers), func(server *source) bool { return !server.LacksDisk })
	hasLog := len(p.summary.SurvivingNodes)+len(p.summary.RestoredNodes) > 0
	return attendance{
		answering: listServerAddresses(servers), incomplete: slices.Concat(p.servers.absent, p.servers.awaited.listAddresses(), listServerAddresses(lacking)),
		hasSyncedDeletes: p.hasSyncedDeletes, hasOnlyDisks: !hasLog && !slices.ContainsFunc(servers, (*source).GetHasSynced),
	}
}

func (p *planner) summarizeServers(request *protocol.PlanRecoveryRequest, servers []*source) {
	absent, err := p.describeAttendance(servers).checkInventory(request)
	if err != nil {
		p.summary.Refusal = err.Error()
	}
	p.summary.AbsentServers, p.summary.AbsentDiskCount = absent, uint32(len(p.servers.absent))
	p.summary.InventoryOnlyServers = p.servers.awaited.listAddresses()
	p.summary.ServerCount, p.summary.DiskCount = uint32(len(servers)), uint32(len(p.servers.present))
}

// drawSkippedVolumeCount returns the gap above the highest known id. An earlier recovery may have started from the same
// id, so the gap grows with recoveryCount. Its random part is for a recovery of which no source knows.
func drawSkippedVolumeCount(recoveryCount uint32) uint64 {
	return (2*uint64(max(recoveryCount, 1))-1)*skippedVolumeCount + rand.Uint64N(skippedVolumeCount)
}

func newPlanner(nodes, servers []*source) (p *planner, err error) {
	incarnation, err := selectIncarnation(slices.Concat(nodes, servers))
	if err != nil {
		return nil, err
	}
	p = &planner{
		plan: &plan{summary: &protocol.RecoveryPlan{Id: rand.Uint64()}, nodes: nodes},
		// The operator resumes compaction, and with it the drop of volumes, after checking the result.
		cluster: metadata.RecoveredCluster{Version: version.MaxCluster, NextVolume: 1, Settings: metadata.Settings{CompactionPaused: true}},
		imports: importStates{}, groups: map[string]*metadata.Group{},
	}
	if incarnation != 0 {
		p.predecessors = []uint64{incarnation}
	}
	for _, described := range slices.Concat(servers, nodes) {
		p.cluster.ImportSettings = p.cluster.ImportSettings.SelectNewer(described.ImportSettings)
		p.cluster.Collections = p.cluster.Collections.Merge(described.Collections...)
		for _, position := range described.Positions {
			if position.NextVolume != 0 { // From cluster version 3 on.
				p.hasSyncedDeletes = p.hasSyncedDeletes || !position.IsMigrating
				p.highestVolume = max(p.highestVolume, position.NextVolume-1)
			}
			if incarnation == 0 || position.Incarnation == incarnation {
				p.cluster.VolumeCeiling = max(p.cluster.VolumeCeiling, position.VolumeCeiling)
			}
			if !hasLaterPosition(described.Positions, position) { // The log lowers the lease only once it has expired.
				p.cluster.MaxOutageReadLease = max(p.cluster.MaxOutageReadLease, time.Duration(position.MaxOutageReadLeaseNanoseconds))
			}
			p.recoveryCount = max(p.recoveryCount, position.RecoveryCount+1)
			if !slices.Contains(p.predecessors, position.Incarnation) {
				p.predecessors = append(p.predecessors, position.Incarnation)
			}
		}
	}
	for _, member := range nodes {
		switch address := member.client.Address(); {
		case len(member.Positions) == 0 || member.IsRecovering && member.StartedEmpty:
			p.summary.EmptiedNodes = append(p.summary.EmptiedNodes, address)
		case member.IsRecovering:
			p.summary.RestoredNodes = append(p.summary.RestoredNodes, address)
		default:
			p.summary.SurvivingNodes = append(p.summary.SurvivingNodes, address)
		}
		if slices.ContainsFunc(member.Positions, func(position *history.Position) bool { return position.Incarnation != incarnation }) {
			continue
		}
		member.pendingDeletes = map[uint32]bitmap.Bitmap{}
		for _, file := range member.PendingDeletes {
			volume, key := protocol.UnpackFile(file)
			keys := member.pendingDeletes[volume]
			keys.Add(key)
			member.pendingDeletes[volume] = keys
		}
	}
	p.servers, err = newServerSet(nodes, servers, p.recoveryCount)
	return p, err
}

func (p *planner) addVolumes(ctx context.Context, evidence map[uint32][]*protocol.Evidence) error {
	ids := slices.Sorted(maps.Keys(evidence))
	if err := p.servers.addDescriptors(ctx, ids, evidence); err != nil {
		return err
	}
	collected, err := p.collectEvidence(ctx, ids, evidence)
	if err != nil {
		return err
	}
	volumes, failures := make([]*MergedVolume, len(ids)), make([]error, len(ids))
	computeInParallel(len(ids), func(index int) { volumes[index], failures[index] = Merge(collected[index]) })
	for index, volume := range volumes {
		for _, described := range evidence[ids[index]] {
			p.cluster.ImportSettings = p.cluster.ImportSettings.SelectNewer(described.Volume.GetImportSettings())
			p.hasSyncedDeletes = p.hasSyncedDeletes || described.Volume.FormatVersion() >= version.Cluster3 // A migration creates no volume.
		}
		p.highestVolume = max(p.highestVolume, ids[index])
		if errors.Is(failures[index], errAmbiguousDrop) {
			p.summary.AmbiguousVolumes = append(p.summary.AmbiguousVolumes, ids[index])
		} else if failures[index] != nil {
			return failures[index]
		}
		if volume == nil {
			continue
		}
		p.skipVolumesBelow(volume.Id)
		p.cluster.NextVolume++
		p.imports.add(volume, evidence[ids[index]])
		if err := p.addVolume(volume); err != nil {
			return err
		}
	}
	return nil
}

// appendFileIDs appends the ids of keys, up to maxListedIDCount in all. The keys of an imported volume have none.
func (v *MergedVolume) appendFileIDs(ids []string, keys []uint32) []string {
	if v.Import != nil {
		return ids
	}
	for _, key := range keys[:min(len(keys), maxListedIDCount-len(ids))] {
		ids = append(ids, fileid.NewSigner(v.Id, v.Secret).Sign(key, 1).String())
	}
	return ids
}

// skipVolumesBelow records ids as unknown. They must not count as dropped, or a server that returns would erase them.
// They get 503 until a declaration of loss, even if no disk seems absent: no source can show that no disk has joined after its last contact.
func (p *planner) skipVolumesBelow(id uint32) {
	if first := p.cluster.NextVolume; first < id {
		p.cluster.UnknownVolumes = append(p.cluster.UnknownVolumes, &metadata.VolumeRange{First: first, Last: id - 1})
		p.summary.UnknownVolumeCount += uint64(id - first)
	}
	p.cluster.NextVolume = id
}

func (p *planner) addVolume(volume *MergedVolume) error {
	if volume.isDropped() {
		return nil
	}
	p.summary.VolumeCount++
	p.usedIDs = append(p.usedIDs, volume.Id)
	p.ensureCollection(volume.Class)
	p.summary.LiveFileCount += uint64(volume.committed.Subtract(volume.deleted).Count())
	p.summary.DeletedFileCount += uint64(volume.deleted.Count())
	p.summary.UndecidedFileCount += uint64(len(volume.undecidedKeys))
	p.summary.UndecidedIds = volume.appendFileIDs(p.summary.UndecidedIds, volume.undecidedKeys)
	disputedKeys := slices.Collect(volume.disputed.Subtract(volume.deleted).Keys())
	p.summary.DisputedFileCount += uint64(len(disputedKeys))
	p.summary.DisputedIds = volume.appendFileIDs(p.summary.DisputedIds, disputedKeys)
	if volume.MayLackFiles {
		p.summary.PartialVolumeCount++
	}
	if volume.MayLackDeletes {
		p.summary.UnprovenVolumeCount++
	}
	if !volume.hasQuorum() {
		p.summary.IncompleteVolumes = append(p.summary.IncompleteVolumes, volume.Id)
	}
	sealed := volume.seal(uint64(p.recoveryCount)*protocol.EpochsPerRecovery, p.servers.findServerID)
	sealed.Encoding = p.addEncoding(volume)
	for _, replica := range sealed.Replicas {
		if sealed.FindSuccessor(replica.ID) != nil {
			p.servers.moveSources[replica.Disk] = true
		}
	}
	return sealed.WriteTo(p.plan)
}

// hasLaterPosition reports whether one of positions follows position in the same log, as the newer slot of a disk's history file does.
func hasLaterPosition(positions []*history.Position, position *history.Position) bool {
	return slices.ContainsFunc(positions, func(other *history.Position) bool {
		return other.Incarnation == position.Incarnation && other.RecoveryCount == position.RecoveryCount && other.Length > position.Length
	})
}
