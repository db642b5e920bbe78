package protocol

import (
	"math"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// The procedures of a recovery.
var (
	// AnnounceServer goes to every metadata node while none answers the server. It has no response.
	AnnounceServer = rpc.Declare[Location, Empty](112, "AnnounceServer", rpc.RoleNode)

	// These two are served by volume servers and metadata nodes, whatever the state of the log.
	DescribeSource = rpc.Declare[Empty, RecoverySource](113, "DescribeSource", rpc.RoleNode)
	ListEvidence   = rpc.Declare[ListEvidenceRequest, ListEvidenceResponse](114, "ListEvidence", rpc.RoleNode)

	ListStoredDigests = rpc.Declare[ListStoredDigestsRequest, ListStoredDigestsResponse](115, "ListStoredDigests", rpc.RoleNode)
	// DescribeShard returns the volume and the manifest in the descriptor of a shard, also on a fenced disk.
	DescribeShard = rpc.Declare[ShardLocator, Evidence](550, "DescribeShard", rpc.RoleNode)

	// PlanRecovery changes nothing. ApplyRecovery goes to the same node.
	PlanRecovery     = rpc.Declare[PlanRecoveryRequest, RecoveryPlan](116, "PlanRecovery", rpc.RoleAdmin)
	ApplyRecovery    = rpc.Declare[ApplyRecoveryRequest, Empty](117, "ApplyRecovery", rpc.RoleAdmin)
	InstallRecovery  = rpc.Declare[InstallRecoveryRequest, Empty](118, "InstallRecovery", rpc.RoleNode)
	ReadRecoveryPage = rpc.Declare[ReadRecoveryPageRequest, RecoveryPage](119, "ReadRecoveryPage", rpc.RoleNode)

	// EndPeerReads is served by volume servers. Each then serves no read without the log, until the log has answered it again.
	EndPeerReads = rpc.Declare[Empty, Empty](128, "EndPeerReads", rpc.RoleNode)

	// CheckPositions is served by a metadata node in any state, and halts none.
	CheckPositions = rpc.Declare[CheckPositionsRequest, CheckPositionsResponse](125, "CheckPositions", rpc.RoleNode)
	// GetServerList is served by a metadata node from its local state.
	GetServerList = rpc.Declare[GetServerListRequest, ServerList](127, "GetServerList", rpc.RoleNode)
)

const (
	// AnnouncementInterval is the period of AnnounceServer.
	AnnouncementInterval = 3 * async.TickInterval
	// RecoveryPageBytes is the size at which a ListEvidenceResponse or a RecoveryPage ends.
	RecoveryPageBytes = 1 << 20
	// EpochsPerRecovery puts a rebuilt volume above every earlier copy of it, also at an absent server.
	EpochsPerRecovery = 1 << 32
)

// IsDropped reports whether the volume, which may be nil, describes a drop.
func (x *Volume) IsDropped() bool { return x.GetEpoch() == math.MaxUint64 }

// IsRebuilt reports whether the volume, which may be nil, exists and was described by a recovery.
func (x *Volume) IsRebuilt() bool { return x.GetEpoch() >= EpochsPerRecovery && !x.IsDropped() }

// FindMember returns the replica with the given id, or nil. The receiver may be nil.
func (x *Volume) FindMember(id uint32) *VolumeMember {
	for _, member := range x.GetReplicas() {
		if member.Id == id {
			return member
		}
	}
	return nil
}
