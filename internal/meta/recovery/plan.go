package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	// volumesPerRange bounds the evidence in memory. It exceeds the open volumes of 7,200 disks, whose
	// digests are therefore read in parallel.
	volumesPerRange = 4096
	// skippedVolumeCount exceeds the ids that a loss of the newest volumes can hide.
	skippedVolumeCount = 1 << 16
	// skippedReplicaCount exceeds the moves of a volume that its last present replica may have missed.
	skippedReplicaCount = 1 << 8
	maxUndecidedIDCount = 10_000
	// These limit Position.UnseenDisks to about 1 KiB, since commits and heartbeats carry a position.
	maxUnseenServerCount, maxUnseenDiskCount = 32, 128
)

// plan is rebuilt metadata, as snapshot records.
type plan struct {
	summary       *protocol.RecoveryPlan
	nodes         []*source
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
	sources       []*source
	fleet         *fleet
	cluster       metadata.RecoveredCluster // NextVolume follows the last described volume.
	highestVolume uint32
	// origins has the source of each evidence in the current range.
	origins map[*protocol.Evidence]*source
	// newestPosition is of the incarnation that continues.
	newestPosition *history.Position
	// importSources has the reserved ids of which a part other than an archive was found. The value is true if the newest log had such a part.
	importSources map[uint32]bool
	importParts   map[uint32][]plannedPart
	// droppedSources has the reserved ids of which the newest log had a part that is dropped.
	droppedSources map[uint32]bool
	// lastRecoveryCounts has, for each of importSources, the last log that a disk saw to have such a part.
	lastRecoveryCounts map[uint32]uint32
}

func buildPlan(ctx context.Context, nodes, servers []*source) (*plan, error) {
	err := callSources(ctx, slices.Concat(nodes, servers), func(ctx context.Context, target *source) error {
		page, err := protocol.ListEvidence.Call(ctx, target.client, &protocol.ListEvidenceRequest{FirstVolume: 1, EndVolume: 1})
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
	reserved := p.cluster.ImportSettings
	end, skippedCount := uint64(max(p.highestVolume+1, reserved.GetEndReserved())), drawSkippedVolumeCount(p.recoveryCount)
	if end+skippedCount >= math.MaxUint32 {
		return nil, fmt.Errorf("no volume ids are left above %d", end)
	}
	p.skipVolumesBelow(uint32(end + skippedCount))
	p.summary.UnknownVolumeCount -= skippedCount + uint64(reserved.GetEndReserved()-reserved.GetFirstReserved())
	p.cluster.Servers, p.summary.ClusterVersion = p.fleet.servers, uint32(p.cluster.Version)
	p.fleet.summarize(p.summary)
	p.assessAbsentParts()
	p.raiseImportRevision()
	if err := p.mergeImports(); err != nil {
		return nil, err
	}
	return p.plan, p.cluster.WriteTo(p.plan)
}

// assessAbsentParts decides whether the unknown ids may hide all parts of a reserved volume. The ids themselves are no
// evidence, since those of dropped and skipped volumes are unknown too. The newest position counts the earlier
// parts. A later one has a delete only if two servers have stored it, and is hidden only if both are absent.
//
// Invariant: the doubt lasts exactly as long as its cause is absent, unless the loss is declared. Positions therefore
// identify both causes, the reserved ids by a digest and the disks by their ids, since repairs remove those from all volumes.
func (p *planner) assessAbsentParts() {
	unseen := p.fleet.selectAbsentQuorum(p.newestPosition.GetUnseenDisks())
	for _, disks := range p.fleet.listUnseenDisks() {
		isListed := func(id uint64) bool { return slices.Contains(disks.Ids, id) }
		if index := slices.IndexFunc(unseen, func(earlier *history.UnseenDisks) bool { return slices.ContainsFunc(earlier.Ids, isListed) }); index >= 0 {
			unseen[index].Ids = append(slices.DeleteFunc(unseen[index].Ids, isListed), disks.Ids...) // A server counts once.
		} else {
			unseen = append(unseen, disks)
		}
	}
	p.cluster.AbsentImportCount = p.countAbsentImports()
	// Only volumes name absent servers.
	mayLackServers := len(unseen) > 0 || p.summary.VolumeCount == 0 && p.summary.UnknownVolumeCount > 0
	mayLackParts := p.cluster.AbsentImportCount > 0 || mayLackServers && p.cluster.ImportSettings != nil
	// A lost part can return after any number of recoveries, so each one keeps the declaration.
	if lossRecoveryCount := p.newestPosition.GetLossRecoveryCount(); (mayLackParts || lossRecoveryCount > 0) && p.cluster.Version >= version.Cluster3 {
		p.cluster.AbsentParts = &metadata.AbsentPartsRecord{UnseenDisks: truncateUnseenDisks(unseen), LossRecoveryCount: lossRecoveryCount}
		if p.cluster.AbsentImportCount > 0 {
			p.cluster.AbsentParts.ImportDigest = p.computeAbsentImportDigest()
		}
	}
	for _, ids := range p.cluster.UnknownVolumes {
		ids.HasNoParts = !mayLackParts && p.cluster.Version >= version.Cluster3
	}
	p.summary.MayLackParts = mayLackParts && !p.cluster.ImportSettings.GetIsFinished()
}

// truncateUnseenDisks keeps the first maxUnseenServerCount servers, each with an equal share of maxUnseenDiskCount.
func truncateUnseenDisks(servers []*history.UnseenDisks) []*history.UnseenDisks {
	servers = servers[:min(len(servers), maxUnseenServerCount)]
	for _, disks := range servers {
		disks.Ids = disks.Ids[:min(len(disks.Ids), maxUnseenDiskCount/len(servers))]
	}
	return servers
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
		cluster:       metadata.RecoveredCluster{NextVolume: 1, Settings: metadata.Settings{CompactionPaused: true}},
		importSources: map[uint32]bool{}, importParts: map[uint32][]plannedPart{}, droppedSources: map[uint32]bool{},
		lastRecoveryCounts: map[uint32]uint32{},
	}
	if incarnation != 0 {
		p.predecessors = []uint64{incarnation}
	}
	for _, described := range slices.Concat(servers, nodes) {
		p.cluster.Version = max(p.cluster.Version, version.DecodeCluster(described.ClusterVersion))
		p.cluster.ImportSettings = p.cluster.ImportSettings.SelectNewer(described.ImportSettings)
		for _, position := range described.Positions {
			if position.NextVolume != 0 {
				p.cluster.Version, p.highestVolume = max(p.cluster.Version, version.Cluster3), max(p.highestVolume, position.NextVolume-1)
			}
			order := cmp.Or(cmp.Compare(position.RecoveryCount, p.newestPosition.GetRecoveryCount()), cmp.Compare(position.Length, p.newestPosition.GetLength()))
			if order > 0 && (incarnation == 0 || position.Incarnation == incarnation) {
				p.newestPosition = position
			}
			p.recoveryCount = max(p.recoveryCount, position.RecoveryCount+1)
			if !slices.Contains(p.predecessors, position.Incarnation) {
				p.predecessors = append(p.predecessors, position.Incarnation)
			}
		}
	}
	for _, member := range nodes {
		if member.IsRecovering { // An emptied node copies the log of a survivor, and then looks like a restored one.
			p.summary.RecoveringNodeCount++
		} else if len(member.Positions) > 0 {
			p.summary.SurvivingNodes = append(p.summary.SurvivingNodes, member.client.Address())
		}
		if slices.ContainsFunc(member.Positions, func(position *history.Position) bool { return position.Incarnation != incarnation }) {
			continue
		}
		member.pendingDeletes = map[uint32]storage.Bitmap{}
		for _, file := range member.PendingDeletes {
			volume, key := protocol.UnpackFile(file)
			keys := member.pendingDeletes[volume]
			keys.Add(key)
			member.pendingDeletes[volume] = keys
		}
	}
	p.fleet, err = newFleet(nodes, servers)
	return p, err
}

// listNextRange returns the evidence by volume, and removes the sources that have no more.
func (p *planner) listNextRange(ctx context.Context) (map[uint32][]*protocol.Evidence, error) {
	end := uint32(math.MaxUint32)
	for _, remaining := range p.sources {
		end = min(end, remaining.nextVolume+volumesPerRange)
	}
	var mutex sync.Mutex
	byVolume := map[uint32][]*protocol.Evidence{}
	p.origins = map[*protocol.Evidence]*source{}
	err := callSources(ctx, p.sources, func(ctx context.Context, target *source) error {
		request := &protocol.ListEvidenceRequest{EndVolume: end}
		for _, status := range target.Disks {
			request.Disks = append(request.Disks, status.Disk)
		}
		for target.nextVolume != 0 && target.nextVolume < end {
			request.FirstVolume = target.nextVolume
			page, err := protocol.ListEvidence.Call(ctx, target.client, request)
			if err != nil {
				return err
			}
			target.nextVolume = page.NextVolume
			mutex.Lock()
			for _, evidence := range page.Evidence {
				// They are deletes of the volume that this source has under the id.
				(*storage.Bitmap)(&evidence.Deleted).AddAll(target.pendingDeletes[evidence.VolumeId])
				delete(target.pendingDeletes, evidence.VolumeId)
				p.origins[evidence] = target
				byVolume[evidence.VolumeId] = append(byVolume[evidence.VolumeId], evidence)
			}
			mutex.Unlock()
		}
		return nil
	})
	p.sources = slices.DeleteFunc(p.sources, func(listed *source) bool { return listed.nextVolume == 0 })
	return byVolume, err
}

func (p *planner) addVolumes(ctx context.Context, evidence map[uint32][]*protocol.Evidence) error {
	ids := slices.Sorted(maps.Keys(evidence))
	volumes, isAmbiguous := make([]*mergedVolume, len(ids)), make([]bool, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	for index, id := range ids {
		for _, described := range evidence[id] {
			p.cluster.ImportSettings = p.cluster.ImportSettings.SelectNewer(described.Volume.GetImportSettings())
			p.cluster.Version = max(p.cluster.Version, version.DecodeCluster(described.Volume.GetFormat()))
		}
		all, disputes := evidence[id], findDisputes(evidence[id], p.origins)
		if p.addDisputes(id, disputes); p.cluster.Version >= version.Cluster3 {
			all = append(all, disputes...)
		}
		for _, member := range p.nodes {
			all = append(all, &protocol.Evidence{Deleted: member.pendingDeletes[id]})
		}
		group.Go(func() (err error) {
			volumes[index], err = mergeVolume(ctx, p.fleet, all)
			if isAmbiguous[index] = errors.Is(err, errAmbiguousDrop); isAmbiguous[index] {
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, volume := range volumes {
		p.highestVolume = max(p.highestVolume, ids[index])
		if isAmbiguous[index] {
			p.summary.AmbiguousVolumes = append(p.summary.AmbiguousVolumes, ids[index])
		}
		if volume == nil {
			continue
		}
		p.skipVolumesBelow(volume.Id)
		p.cluster.NextVolume++
		p.addPart(volume, evidence[ids[index]])
		if err := p.addVolume(volume); err != nil {
			return err
		}
	}
	return nil
}

func (p *planner) addDisputes(id uint32, disputes []*protocol.Evidence) {
	var listed storage.Bitmap
	for _, dispute := range disputes {
		for _, key := range dispute.Volume.DisputedKeys {
			if !listed.Contains(key) && len(p.summary.DisputedIds) < maxUndecidedIDCount {
				p.summary.DisputedIds = append(p.summary.DisputedIds, fileid.NewSigner(id, dispute.Volume.Secret).Sign(key, 1).String())
			}
			listed.Add(key)
		}
	}
	p.summary.DisputedFileCount += uint64(listed.Count())
}

// skipVolumesBelow records ids as unknown. They must not count as dropped, or a server that returns would erase them.
func (p *planner) skipVolumesBelow(id uint32) {
	if first := p.cluster.NextVolume; first < id {
		p.cluster.UnknownVolumes = append(p.cluster.UnknownVolumes, &metadata.VolumeRange{First: first, Last: id - 1})
		p.summary.UnknownVolumeCount += uint64(id - first)
	}
	p.cluster.NextVolume = id
}

func (p *planner) addVolume(volume *mergedVolume) error {
	if volume.isDropped() {
		return nil
	}
	p.summary.VolumeCount++
	p.summary.LiveFileCount += uint64(volume.committed.Subtract(volume.deleted).Count())
	p.summary.DeletedFileCount += uint64(volume.deleted.Count())
	p.summary.UndecidedFileCount += uint64(len(volume.undecidedKeys))
	for _, key := range volume.undecidedKeys {
		if volume.Import == nil && len(p.summary.UndecidedIds) < maxUndecidedIDCount {
			p.summary.UndecidedIds = append(p.summary.UndecidedIds, fileid.NewSigner(volume.Id, volume.Secret).Sign(key, 1).String())
		}
	}
	// Two absent replicas may also be the only ones with a delete.
	if volume.mayLackFiles() || volume.absentCount >= 2 {
		p.summary.IncompleteVolumes = append(p.summary.IncompleteVolumes, volume.Id)
	}
	sealed := volume.seal(uint64(p.recoveryCount)*protocol.EpochsPerRecovery, p.fleet.findServerID)
	for _, replica := range sealed.Replicas {
		if sealed.FindSuccessor(replica.ID) != nil {
			p.fleet.moveSources[replica.Disk] = true
		}
	}
	sealed.MayLackFiles = sealed.MayLackFiles && p.cluster.Version >= version.Cluster3
	return sealed.WriteTo(p.plan)
}
