// Package indexrpc declares the procedures of an index node.
package indexrpc

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// The procedures for gateways and tools. Each may be hedged, and ends within timeouts.Request.
var (
	// Submit commits a Batch, OpenLease or CloseLease, and returns its result. After InvalidArgument
	// or TooLarge the command has no effect. After any other error it may still take effect.
	Submit = rpc.Declare[schema.Command, schema.Result](300, "IndexSubmit", rpc.RoleClient)
	// Query is a linearizable read.
	Query = rpc.Declare[schema.Query, schema.QueryResult](301, "IndexQuery", rpc.RoleClient)
	// GetStatus describes one node, and needs no majority.
	GetStatus = rpc.Declare[StatusRequest, NodeStatus](302, "IndexGetStatus", rpc.RoleAdmin)
)

// Audit reads all rows, and compares them with the live files. It must not be hedged.
var Audit = rpc.Declare[AuditRequest, AuditResponse](304, "IndexAudit", rpc.RoleAdmin)

// ListNodes is served by the metadata nodes.
var ListNodes = rpc.Declare[StatusRequest, NodeList](303, "IndexListNodes", rpc.RoleClient)

// RegisterNodeList makes server answer ListNodes with addresses.
func RegisterNodeList(server *rpc.Server, addresses []string) {
	ListNodes.Handle(server, func(context.Context, *StatusRequest) (*NodeList, error) { return &NodeList{Addresses: addresses}, nil })
}

var (
	// ReportClock returns once the log has a recent report of the called node.
	ReportClock = rpc.Declare[rpc.Bytes, rpc.Bytes](312, "IndexReportClock", rpc.RoleNode)
	// ReadClock needs no majority.
	ReadClock = rpc.Declare[rpc.Bytes, ClockReading](319, "IndexReadClock", rpc.RoleNode)
	// CheckBootstrap fails with Conflict if the requester has been a member.
	CheckBootstrap = rpc.Declare[Requester, rpc.Bytes](313, "IndexCheckBootstrap", rpc.RoleNode)
)

// The procedures with which a node catches up. They need no majority.
var (
	// ReadJournal fails with Gone if the first command is trimmed or damaged.
	ReadJournal = rpc.Declare[ReadJournalRequest, ReadJournalResponse](310, "IndexReadJournal", rpc.RoleNode)
	// ReadCheckpoint fails with Gone if the checkpoint has expired.
	ReadCheckpoint = rpc.Declare[ReadCheckpointRequest, ReadCheckpointResponse](311, "IndexReadCheckpoint", rpc.RoleNode)
)
