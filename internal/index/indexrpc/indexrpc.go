// Package indexrpc declares the procedures of an index node.
package indexrpc

import (
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// The procedures for gateways and tools. Each may be hedged, and ends within timeouts.Request.
var (
	// Submit commits a Batch, OpenLease or CloseLease, and returns its result. After InvalidArgument
	// or TooLarge the command has no effect. After any other error it may still take effect.
	Submit = rpc.Declare[schema.Command, schema.Result](300, "IndexSubmit", rpc.RoleNode)
	// Query is a linearizable read.
	Query = rpc.Declare[schema.Query, schema.QueryResult](301, "IndexQuery", rpc.RoleNode)
	// GetStatus describes one node, and needs no majority.
	GetStatus = rpc.Declare[StatusRequest, NodeStatus](302, "IndexGetStatus", rpc.RoleAdmin)
)

// The procedures with which a node catches up. They need no majority.
var (
	// ReadJournal fails with Gone if the first command is trimmed or damaged.
	ReadJournal = rpc.Declare[ReadJournalRequest, ReadJournalResponse](310, "IndexReadJournal", rpc.RoleNode)
	// ReadCheckpoint fails with Gone if the checkpoint has expired.
	ReadCheckpoint = rpc.Declare[ReadCheckpointRequest, ReadCheckpointResponse](311, "IndexReadCheckpoint", rpc.RoleNode)
)
