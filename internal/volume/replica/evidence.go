package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/node"
	"github.com/mosaic-lens/smalti/internal/volume/copies"
)

// RegisterRecovery registers the procedures with which a metadata node collects the server's evidence.
func (m *Manager) RegisterRecovery() {
	protocol.DescribeSource.Handle(m.config.RPC, m.describeSource)
	protocol.ListEvidence.Handle(m.config.RPC, m.listEvidence)
	protocol.ListStoredDigests.Handle(m.config.RPC, m.listStoredDigests)
	protocol.DescribeShard.Handle(m.config.RPC, m.describeShard)
	protocol.EndPeerReads.Handle(m.config.RPC, func(context.Context, *protocol.Empty) (*protocol.Empty, error) {
		m.session.EndPeerReads()
		return new(protocol.Empty), nil
	})
	protocol.PersistLossEpoch.Handle(m.config.RPC, m.persistLossEpoch)
	protocol.PersistCatalogs.Handle(m.config.RPC, m.persistCatalogs)
	protocol.PersistExpiry.Handle(m.config.RPC, m.persistExpiry)
}

// AwaitRecovery announces the server while its history does not advance, since metadata nodes that have
// lost their disks know no address. It returns node.ErrRestart after a recovery, and nil when ctx ends.
func (m *Manager) AwaitRecovery(ctx context.Context) error {
	m.refreshDisks() // Run may not have started.
	var previous []*history.Position
	for async.SleepUntilTick(ctx, protocol.AnnouncementInterval) {
		if m.witness.IsReplaced() {
			return node.ErrRestart
		}
		positions := m.witness.ListPositions()
		if len(positions) > 0 && slices.Equal(positions, previous) {
			m.session.Announce()
		}
		previous = positions
	}
	return nil
}

func (m *Manager) describeSource(context.Context, *protocol.Empty) (*protocol.RecoverySource, error) {
	offers, isComplete := m.OfferDisks()
	if !isComplete {
		return nil, rpc.Errorf(rpc.Unavailable, "a disk is still being loaded; try again")
	}
	source := m.session.DescribeSource()
	source.MaxClusterVersion = uint32(version.MaxCluster)
	source.LacksDisk = len(offers) < len(m.config.Disks.DescribeDisks())
	source.HasSynced = m.session.HasSynced()
	collections := m.session.GetCollections()
	source.ImportSettings, source.Offers = m.session.GetImportSettings(), offers
	for _, d := range m.selectDisks(func(d *Disk) bool {
		return slices.ContainsFunc(offers, func(offer *protocol.DiskOffer) bool { return offer.Disk == d.ID() })
	}) {
		// The server's newest position does not include that of a fenced disk.
		if _, fence := d.admission.getState(); fence != protocol.NotFenced && d.getPosition() != nil {
			source.Positions = append(source.Positions, d.getPosition())
		}
		source.ImportSettings = source.ImportSettings.SelectNewer(d.catalog.GetImportSettings())
		collections = collections.Merge(d.catalog.GetCollections().List()...)
		servers, unlisted, err := d.catalog.ReadServerList()
		if err != nil {
			return nil, rpc.Errorf(rpc.Unavailable, "read the server list in %s: %w", d.Directory(), err)
		}
		source.ServerList, source.UnlistedServers = source.ServerList.SelectNewer(servers), append(source.UnlistedServers, unlisted...)
		for _, states := range d.catalog.ListMissedImports() {
			for _, state := range states {
				source.MissedImports = append(source.MissedImports, state.CloneWithoutDeletes())
			}
		}
		source.Disks = append(source.Disks, &protocol.DiskStatus{Disk: d.ID(), CapacityBytes: uint64(d.GetSpace().CapacityBytes)})
	}
	source.Collections = collections.List()
	return source, nil
}

// diskVolume is what one disk has of a volume.
type diskVolume struct {
	disk   *Disk
	id     uint32
	entry  *catalog.Entry
	stores []*storage.ReplicaStore
	shards []*protocol.StoredShard
}

// listDiskVolumes returns the volumes of disks from firstID on, in id order. shards is parallel to disks.
func listDiskVolumes(disks []*Disk, shards []shardsByVolume, firstID uint32) (volumes []diskVolume) {
	for index, d := range disks {
		byID := map[uint32]diskVolume{}
		for _, entry := range d.catalog.ListEntries() {
			byID[entry.Volume.Id] = diskVolume{disk: d, id: entry.Volume.Id, entry: entry}
		}
		for _, store := range d.ListReplicas() {
			id := store.ID().Volume
			byID[id] = diskVolume{disk: d, id: id, entry: byID[id].entry, stores: append(byID[id].stores, store)}
		}
		for id, stored := range shards[index] {
			byID[id] = diskVolume{d, id, byID[id].entry, byID[id].stores, stored}
		}
		for id, volume := range byID {
			if id >= firstID {
				volumes = append(volumes, volume)
			}
		}
	}
	slices.SortFunc(volumes, func(a, b diskVolume) int { return cmp.Compare(a.id, b.id) })
	return volumes
}

func (m *Manager) listEvidence(_ context.Context, request *protocol.ListEvidenceRequest) (*protocol.ListEvidenceResponse, error) {
	response, size := new(protocol.ListEvidenceResponse), 0
	disks := m.listSourceDisks(request.Disks)
	shards, err := listShardsOfDisks(disks)
	if err != nil {
		return nil, err
	}
	if len(request.Disks) == 0 {
		disks = m.ListLoadedDisks()
		shards = make([]shardsByVolume, len(disks))
	}
	volumes := listDiskVolumes(disks, shards, request.FirstVolume)
	for index, volume := range volumes {
		if volume.id >= request.EndVolume || size >= protocol.RecoveryPageBytes && volume.id != volumes[index-1].id {
			response.NextVolume = volume.id
			break
		}
		evidence, err := m.collectEvidence(volume)
		if err != nil {
			return nil, err
		}
		response.Evidence, size = append(response.Evidence, evidence), size+evidence.SizeVT()
	}
	// The coordinator would treat a disk that has failed meanwhile as one without files.
	for _, id := range request.Disks {
		if m.findSourceDisk(id) == nil {
			return nil, rpc.Errorf(rpc.Unavailable, "disk %016x has failed; try again", id)
		}
	}
	return response, nil
}

func (m *Manager) collectEvidence(volume diskVolume) (*protocol.Evidence, error) {
	evidence := &protocol.Evidence{VolumeId: volume.id, Volume: volume.entry.GetVolume(), UncommittedKeys: volume.entry.GetUncommittedKeys()}
	evidence.Disk, evidence.RecoveryCount, evidence.SavedKeys = volume.disk.ID(), volume.entry.GetRecoveryCount(), volume.entry.GetSavedKeys()
	evidence.InitialDisks, evidence.Shards = volume.entry.GetInitialDisks(), volume.shards
	if evidence.Volume.GetEpoch() == 0 {
		evidence.Volume = nil // Damage has left only tombstones.
	}
	var deleted bitmap.Bitmap
	deleted.AddAll(volume.entry.GetDeleted())
	for _, store := range volume.stores {
		stored, tombstones, err := listEvidenceKeys(store)
		if err != nil {
			return nil, err
		}
		// Only the catalog tells a later delete of a disputed key from its void tombstone.
		deleted.AddAll(tombstones.Subtract(bitmap.New(evidence.Volume.GetDisputedKeys())))
		described := &protocol.StoredReplica{
			Id: store.ID().Replica, Disk: store.Disk().ID(), Stored: stored, SizeBytes: uint64(store.GetStats().SizeBytes),
			IsVerified: store.ID().Replica == volume.entry.GetVerifiedReplica(), Provenance: m.getProvenance(volume, store.ID().Replica),
		}
		if replicaset.IsInitial(described.Id) { // The marks beside an added replica are those of an erased one.
			described.LostKeys = bitmap.New(volume.disk.catalog.ListMarkedKeys(volume.id)).Subtract(stored).Subtract(deleted)
		}
		if evidence.Volume.FindMember(described.Id).GetIsIndex() {
			evidence.Manifest = describeManifest(volume.disk.ReadManifest(store.ID(), evidence.Volume.Stripe))
		}
		if open := m.Get(volume.id); open != nil && open.store == store {
			open.addProofs(evidence, described)
		}
		evidence.Replicas = append(evidence.Replicas, described)
	}
	// The entry of an erased replica gets no further pins, so it may contradict a later recovery.
	if len(volume.stores) > 0 {
		for key, pinned := range volume.entry.GetPinnedDigests() {
			evidence.PinnedDigests = append(evidence.PinnedDigests, &protocol.PinnedDigest{Key: key, Digest: pinned})
		}
	}
	evidence.Deleted = deleted
	return evidence, nil
}

func (m *Manager) getProvenance(volume diskVolume, replicaID uint32) protocol.Provenance {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	switch {
	case volume.disk.lineage.isDiverged(volume.id), volume.disk.lineage.lacksDivergence(volume.entry.GetVolume().FindMember(replicaID).GetDivergenceSlot()):
		return protocol.Provenance_PROVENANCE_OUTDATED
	case volume.disk.grant != nil:
		return protocol.Provenance_PROVENANCE_CURRENT
	}
	return protocol.Provenance_PROVENANCE_UNKNOWN
}

// addProofs adds what this process learned from the lost metadata about the content of its copies.
func (r *Replica) addProofs(evidence *protocol.Evidence, described *protocol.StoredReplica) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for key, pinned := range r.states.Pins() {
		evidence.PinnedDigests = append(evidence.PinnedDigests, &protocol.PinnedDigest{Key: key, Digest: pinned})
	}
	if !described.IsVerified {
		described.VerifiedKeys = slices.Clone(r.states.VerifiedKeys())
	}
}

func (m *Manager) listStoredDigests(ctx context.Context, request *protocol.ListStoredDigestsRequest) (*protocol.ListStoredDigestsResponse, error) {
	var stores []*storage.ReplicaStore
	d := m.FindLoadedDisk(request.Disk)
	if request.IsRebuild {
		d = m.findSourceDisk(request.Disk)
	}
	if d != nil {
		stores = d.ListReplicas()
	}
	id := storage.ReplicaID{Volume: request.Volume, Replica: request.Replica}
	index := slices.IndexFunc(stores, func(store *storage.ReplicaStore) bool { return store.ID() == id })
	if index < 0 {
		return nil, rpc.Errorf(rpc.Unavailable, "no working disk %016x has replica %v", request.Disk, id)
	}
	response := &protocol.ListStoredDigestsResponse{Digests: make([][]byte, len(request.Keys))}
	scheme := digest.NewScheme(version.DecodeCluster(request.Format), request.Secret)
	needsRead := request.VerifiesContent && !scheme.IsWeak() // Under a weak scheme, copies.Identify reads the content.
	for position, key := range request.Keys {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if found, err := m.identifyEncodedCopy(ctx, stores[index], key, request.VerifiesContent); err != nil {
			return nil, err // An empty digest would mean that the copy is lost.
		} else if found != nil {
			response.Digests[position] = found
		} else if found, err := copies.Identify(scheme, stores[index], key); err == nil && (!needsRead || copies.IsIntact(stores[index], key)) {
			response.Digests[position] = found
		} else if r := m.Get(request.Volume); request.VerifiesContent && errors.Is(err, storage.ErrCorrupt) && r != nil && r.store == stores[index] {
			r.RequestRepair(key, err) // The caller keeps its store until then.
		}
		response.Marks = append(response.Marks, uint32(d.catalog.GetMark(request.Volume, key)))
	}
	return response, stores[index].Disk().Err()
}

func (m *Manager) FindLoadedDisk(id uint64) *Disk {
	for _, d := range m.ListLoadedDisks() {
		if d.ID() == id {
			return d
		}
	}
	return nil
}
