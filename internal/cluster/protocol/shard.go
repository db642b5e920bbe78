package protocol

import "github.com/mosaic-lens/smalti/internal/net/rpc"

// The procedures between volume servers for shards. A server without the disk or the shard answers Misdirected.
var (
	WriteShard = rpc.Declare[WriteShardRequest, Empty](520, "WriteShard", rpc.RoleNode)
	ReadShard  = rpc.Declare[ReadShardRequest, rpc.Bytes](521, "ReadShard", rpc.RoleNode)
	StatShard  = rpc.Declare[ShardLocator, ShardStatus](522, "StatShard", rpc.RoleNode)
	// ReadShardDescriptor returns the encoded ShardDescriptor.
	ReadShardDescriptor = rpc.Declare[ShardLocator, rpc.Bytes](523, "ReadShardDescriptor", rpc.RoleNode)
	// RenewShardLease delays the erasure of a shard by a few seconds.
	RenewShardLease = rpc.Declare[ShardLocator, Empty](524, "RenewShardLease", rpc.RoleNode)
	PersistVolume   = rpc.Declare[PersistVolumeRequest, PersistResponse](525, "PersistVolume", rpc.RoleNode)
)
