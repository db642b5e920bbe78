package protocol

import (
	"encoding/binary"
	"hash/fnv"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

var (
	// CheckFiles is a procedure of a volume server. It uses neither the log nor a disk.
	CheckFiles = rpc.Declare[CheckFilesRequest, CheckFilesResponse](620, "CheckFiles", rpc.RoleNode)
	// ListLocalVolumes returns the volumes of which a volume server has an open replica.
	ListLocalVolumes = rpc.Declare[Empty, VolumeIDs](621, "ListLocalVolumes", rpc.RoleAnonymous)
	// ListServerAddresses is served by a metadata node from its local state, so it needs no majority, and may be outdated.
	ListServerAddresses = rpc.Declare[ServerAddresses, ServerAddresses](622, "ListServerAddresses", rpc.RoleAnonymous)
	// ConfirmStopped records an operator's statement that no earlier volume server process still runs at the addresses.
	ConfirmStopped = rpc.Declare[ServerAddresses, ConfirmStoppedResponse](623, "ConfirmStopped", rpc.RoleAdmin)
	// FencePredecessors is a procedure of a volume server, from cluster version 5 on. It uses neither the log nor a disk.
	FencePredecessors = rpc.Declare[FencePredecessorsRequest, FencePredecessorsResponse](624, "FencePredecessors", rpc.RoleNode)
)

// ConfirmStoppedCommand is in the text of a refusal that lasts until a former replica answers, or an operator acts.
const ConfirmStoppedCommand = "smalti admin confirm-stopped"

// IsSettled reports whether no earlier replica set can serve a read. x may be nil.
func (x *Membership) IsSettled() bool { return len(x.GetFormerAddresses()) == 0 }

// PermitsPeerReads reports whether the volume's class and history let its replicas serve it without the log.
func (x *Volume) PermitsPeerReads() bool {
	return !x.RequiresLog() && x.GetImport() == nil && !x.GetMayLackDeletes()
}

// ComputeSetFingerprint identifies the volume's replica set in the log with recoveryCount.
func (x *Volume) ComputeSetFingerprint(recoveryCount uint32) uint64 {
	encoded := append(make([]byte, 0, 128), x.Secret...)
	encoded = binary.LittleEndian.AppendUint32(encoded, recoveryCount)
	encoded = binary.LittleEndian.AppendUint64(encoded, x.Membership.GetSlot())
	for _, member := range x.Replicas {
		encoded = binary.LittleEndian.AppendUint32(encoded, member.Id)
	}
	hash := fnv.New64a()
	_, _ = hash.Write(encoded) // It never fails.
	return hash.Sum64()
}

// FindCoordinator returns the coordinator of the file at index, or nil.
func (x *DeleteRequest) FindCoordinator(index int) *DeleteCoordinator {
	if index >= len(x.Coordinators) {
		return nil
	}
	return x.Coordinators[index]
}
