package protocol

import "github.com/mosaic-lens/smalti/internal/net/rpc"

var (
	// ExchangeIndexPosition is a procedure of a volume server, from release 0.4.1 on. An offer needs cluster version 5.
	// If the reply has the era of the offer, a disk has synced its position.
	ExchangeIndexPosition = rpc.Declare[IndexPositionOffer, IndexPosition](693, "ExchangeIndexPosition", rpc.RoleNode)
	// ListIndexWitnesses is a linearizable read at a metadata node, from release 0.4.1 on.
	ListIndexWitnesses = rpc.Declare[Empty, IndexWitnesses](698, "ListIndexWitnesses", rpc.RoleNode)
)
