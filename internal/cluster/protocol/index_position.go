package protocol

import "github.com/mosaic-lens/smalti/internal/net/rpc"

// ExchangeIndexPosition is a procedure of a volume server, from release 0.4.1 on. It replies before the position is on a disk.
var ExchangeIndexPosition = rpc.Declare[IndexPositionOffer, IndexPosition](693, "ExchangeIndexPosition", rpc.RoleNode)
