package upload

import (
	"errors"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// Target is the file that an upload writes.
type Target struct {
	Replica *replica.Replica
	Key     uint32
	storage.Attributes
	// blockChecksums, unless it is nil, is written the content as that arrives.
	blockChecksums *storage.BlockChecksums
	isCold         bool // See storage.Upload.IsCold.
}

func (t *Target) encode(member *protocol.VolumeMember) *protocol.ReplicateRequest {
	return &protocol.ReplicateRequest{
		Volume: t.Replica.Volume().Id, Replica: member.Id, Key: t.Key, HasLaterCoordinator: !t.Replica.IsOriginal(),
		Name: t.Name, ContentType: t.ContentType, ModifiedAtUnix: t.ModifiedAt,
	}
}

func decodeTarget(local *replica.Replica, request *protocol.ReplicateRequest) Target {
	if request.HasLaterCoordinator {
		local.MarkNotOriginal()
	}
	return Target{Replica: local, Key: request.Key, Attributes: storage.Attributes{
		Name: request.Name, ContentType: request.ContentType, ModifiedAt: request.ModifiedAtUnix,
	}}
}

// isFirstToBeRead reports whether Go clients and gateways read the file from this replica: they
// sort the replicas by address, and the key picks one. HTTP clients read from the coordinator.
func (t *Target) isFirstToBeRead() bool {
	members := slices.SortedFunc(slices.Values(t.Replica.Volume().Replicas), func(a, b *protocol.VolumeMember) int {
		return strings.Compare(a.Location.GetAddress(), b.Location.GetAddress())
	})
	return len(members) > 0 && members[int(t.Key)%len(members)].Id == t.Replica.ID()
}

func (t *Target) describeUpload(sum digest.Sum) storage.Upload {
	mode := t.Replica.GetUploadMode(t.Key)
	if mode == storage.Claim {
		mode = storage.Create // A copy that exists gets no vote from its header alone.
	}
	return storage.Upload{
		Key: t.Key, Attributes: t.Attributes, Mode: mode,
		Digest: sum.Digest, ExpectedChecksum: &sum.Checksum, BlockChecksums: t.blockChecksums, IsCold: t.isCold,
		UsesReserve: t.Replica.IsArchive(),
	}
}

// needsComparison reports whether storing in mode found a copy whose bytes must be read before the vote.
func (t *Target) needsComparison(mode storage.Mode, storeErr error) bool {
	return mode == storage.Create && errors.Is(storeErr, storage.ErrConflict) || mode == storage.Confirm && storeErr == nil
}
