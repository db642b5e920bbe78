package protocol

import "github.com/mosaic-lens/smalti/internal/net/rpc"

var (
	// ListUncommittedHolders returns the replicas on a volume server, retired or not, that took uploads
	// and may have uncommitted files. It fails unless all disks of the server work.
	ListUncommittedHolders = rpc.Declare[Empty, VolumeReplicas](190, "ListUncommittedHolders", rpc.RoleNode)
	// ReportSyncedTombstones tells a metadata node for which replicas PersistAllTombstones would succeed. It has no response.
	ReportSyncedTombstones = rpc.Declare[VolumeReplicas, Empty](191, "ReportSyncedTombstones", rpc.RoleNode)
	// OfferDisplacedCopy tells a replica of a further source for a repair. It has no response.
	OfferDisplacedCopy = rpc.Declare[DisplacedCopyOffer, Empty](192, "OfferDisplacedCopy", rpc.RoleNode)
	// ReadDisplacedCopy reads an offered copy. The response has only content, which is not verified.
	ReadDisplacedCopy = rpc.Declare[ReadCopyRequest, ReadCopyResponse](193, "ReadDisplacedCopy", rpc.RoleNode)
	// ListUnrepairedKeys returns the keys whose last repair at an open replica has failed. Releases before 0.4.1 lack it.
	ListUnrepairedKeys = rpc.Declare[VolumeReplica, UnrepairedKeys](189, "ListUnrepairedKeys", rpc.RoleNode)
	// ListRemainingContent returns what would be lost with the drained disks of a volume server.
	ListRemainingContent = rpc.Declare[ListRemainingContentRequest, RemainingContent](195, "ListRemainingContent", rpc.RoleAdmin)
	// ReportAnonymousDrop names a replica of a rebuilt volume whose catalog has a drop of that id without a secret. It has no response.
	ReportAnonymousDrop = rpc.Declare[VolumeReplica, Empty](194, "ReportAnonymousDrop", rpc.RoleNode)
)
