package metadata

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

// The values of Disk.Admission. Within one log, it only grows.
const (
	DiskAdmitted      = DiskAdmission_DISK_ADMISSION_ADMITTED
	DiskRebuildSource = DiskAdmission_DISK_ADMISSION_REBUILD_SOURCE
	DiskFenced        = DiskAdmission_DISK_ADMISSION_FENCED
	DiskLost          = DiskAdmission_DISK_ADMISSION_LOST
)

// DecideFence returns why a disk must not register with the log that ends at current, or protocol.NotFenced.
// admission is DiskAdmitted for a disk that the state lacks. stored is protocol.DiskOffer.Position.
func DecideFence(admission DiskAdmission, stored, current *history.Position) protocol.FenceReason {
	switch {
	case admission == DiskLost, stored != nil && stored.IsLost(current.GetRequiredLossEpoch()):
		return protocol.DeclaredLost
	case admission == DiskFenced, stored != nil && stored.RecoveryCount < current.GetRecoveryCount() && admission != DiskRebuildSource:
		return protocol.MissedRebuild
	}
	return protocol.NotFenced
}

// IsDiskLost reports whether a complete declaration includes a disk of a server. Such a disk neither registers nor is a source of a rebuild.
func (s *State) IsDiskLost(server uint32, disk uint64) bool {
	found := s.Server(server).FindDisk(disk)
	return found != nil && found.Admission == DiskLost
}

// HasDeclaredLoss reports whether a declaration of loss has completed since the last rebuild.
func (s *State) HasDeclaredLoss() bool { return s.current.Load().loss.Load().GetHasCompleted() }

// ListAwaitedDisks returns LossRecord.AwaitedDisks. The caller must not change the result.
func (s *State) ListAwaitedDisks() []*protocol.ListedServer {
	return s.current.Load().loss.Load().GetAwaitedDisks()
}

// GetMinLossEpoch returns LossRecord.MinEpoch.
func (s *State) GetMinLossEpoch() uint64 { return s.current.Load().loss.Load().GetMinEpoch() }

// DescribeLoss sets the loss epochs, their ids, LossRecoveryCount and IsMigrating of position.
func (s *State) DescribeLoss(position *history.Position) {
	position.IsMigrating = s.GetMigrationPhase() != MigrationComplete
	c := s.current.Load()
	loss := c.loss.Load()
	position.LossEpoch, position.MinLossEpoch, position.LossRecoveryCount = loss.GetEpoch(), loss.GetMinEpoch(), c.absentParts.Load().GetLossRecoveryCount()
	position.LossId, position.MinLossId = loss.GetId(), loss.GetMinId()
	// A declaration by release 0.3.0 marks all ranges, and the first is from the rebuild.
	if unknown := c.listUnknownVolumes(); c.importSettings.Load().GetEndReserved() != 0 && len(unknown) > 0 && unknown[0].IsLost && !unknown[0].IsUnused {
		position.LossRecoveryCount = position.RecoveryCount
	}
}

// GetAdmissions returns Disk.Admission of those offered disks that the state has. Of the copies
// of a disk, only the one that a rebuild has read, and its successors, are DiskRebuildSource.
func (s *State) GetAdmissions(request *protocol.RegisterRequest) map[uint64]DiskAdmission {
	admissions := map[uint64]DiskAdmission{}
	for _, server := range s.current.Load().listAllServers() {
		for index := range server.Disks {
			disk := &server.Disks[index]
			offer := request.FindOffer(disk.ID)
			if offer != nil && (disk.Admission != DiskRebuildSource || slices.Contains(offer.Generations, disk.Generation)) {
				admissions[disk.ID] = max(admissions[disk.ID], disk.Admission)
			}
		}
	}
	return admissions
}

// CountUnseenVolumes returns the number of unknown ids that get 503, except for those of a running restore.
func (s *State) CountUnseenVolumes() (volumeCount uint64) {
	for _, ids := range s.current.Load().listUnknownVolumes() {
		if !ids.IsLost && !ids.isBeingRestored() {
			volumeCount += uint64(ids.Last-ids.First) + 1
		}
	}
	return volumeCount
}

// FindLastDiskStatus returns the element of ListLastDisks for a disk, or nil.
func (s *State) FindLastDiskStatus(server uint32, disk uint64) *protocol.DiskStatus {
	return findDiskStatus(s.ListLastDisks(server), disk)
}

// hasFencedDisk reports whether request offers a disk that was fenced after its proposer had applied DecideFence.
func (t transition) hasFencedDisk(request *protocol.RegisterRequest) bool {
	current := &history.Position{MinLossEpoch: t.loss.Load().GetMinEpoch()}
	return slices.ContainsFunc(request.Disks, func(status *protocol.DiskStatus) bool {
		admission := DiskAdmitted
		if disk := t.findOwner(status.Disk).FindDisk(status.Disk); disk != nil {
			admission = disk.Admission
		}
		return DecideFence(admission, request.FindOffer(status.Disk).GetPosition(), current) != protocol.NotFenced
	})
}

func (t transition) advanceDeclaration(command *DeclareLoss) error {
	previous := t.loss.Load()
	next := &LossRecord{Epoch: previous.GetEpoch(), MinEpoch: previous.GetMinEpoch(), HasCompleted: previous.GetHasCompleted(), AwaitedDisks: previous.GetAwaitedDisks()}
	next.Id, next.MinId = previous.GetId(), previous.GetMinId()
	switch command.Step {
	case DeclareLoss_BEGIN:
		if command.Epoch <= next.Epoch {
			return ErrConflict
		}
		next.Epoch = command.Epoch
		if t.version.Get() >= version.Cluster5 {
			next.Id = command.Id
		}
	case DeclareLoss_FENCE:
		if command.Epoch != next.Epoch || slices.ContainsFunc(t.listAllServers(), func(server *Server) bool { return server.Registration > command.CheckedIndex }) {
			return ErrConflict
		}
		next.MinEpoch, next.MinId = command.Epoch, next.Id
		t.fenceDisks(command.Disks)
	case DeclareLoss_COMPLETE:
		if command.Epoch != next.MinEpoch {
			return ErrConflict
		}
		next.HasCompleted, next.AwaitedDisks = true, nil
		t.markFencedDisksLost()
		t.markUnknownVolumesLost()
	default:
		return t.state.refuseUnknown(fmt.Sprintf("step %d of a declaration of loss", command.Step))
	}
	t.loss.Store(next)
	return nil
}

// listAllServers includes the removed ones.
func (c *contents) listAllServers() (servers []*Server) {
	for _, entry := range c.servers.all() {
		if server := entry.ordered.Load(); server != nil {
			servers = append(servers, server)
		}
	}
	return servers
}

// fenceDisks also withdraws the grants of the disks, since their servers may be running beyond a partition.
func (t transition) fenceDisks(sortedIDs []uint64) {
	for _, previous := range t.listAllServers() {
		server := previous.clone()
		for index := range server.Disks {
			disk := &server.Disks[index]
			if _, isListed := slices.BinarySearch(sortedIDs, disk.ID); isListed {
				disk.Admission, disk.Missing, disk.Token = max(disk.Admission, DiskFenced), true, t.slot
			}
		}
		if slices.ContainsFunc(server.Disks, func(disk Disk) bool { return disk.Missing && previous.HasDisk(disk.ID) }) {
			t.revokeServer(server)
		} else if !slices.Equal(server.Disks, previous.Disks) {
			t.publishServer(server)
		}
	}
	t.withdraw(Withdrawal_TOKENS, 0, 0)
}

func (t transition) markFencedDisksLost() {
	for _, previous := range t.listAllServers() {
		server := previous.clone()
		for index := range server.Disks {
			if disk := &server.Disks[index]; disk.Admission == DiskFenced {
				disk.Admission = DiskLost
			}
		}
		if !slices.Equal(server.Disks, previous.Disks) {
			t.publishServer(server)
		}
	}
}

// markUnknownVolumesLost makes the unknown ids get 404. They still do not count as dropped.
func (t transition) markUnknownVolumesLost() {
	ranges := slices.Clone(t.listUnknownVolumes())
	for index, ids := range ranges {
		ranges[index] = proto.CloneOf(ids)
		ranges[index].IsLost = !ids.isBeingRestored()
	}
	t.unknownVolumes.Store(&ranges)
}

// ListAddressesInService returns the addresses of those servers that have a disk which is neither missing nor fenced.
func ListAddressesInService(servers []*Server) (addresses []string) {
	for _, server := range servers {
		if slices.ContainsFunc(server.Disks, func(disk Disk) bool { return !disk.Missing && disk.Admission < DiskFenced }) {
			addresses = append(addresses, server.Location.Address)
		}
	}
	return addresses
}
