package protocol

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// ProbeUpload is a procedure of a volume server.
var ProbeUpload = rpc.Declare[ProbeUploadRequest, Empty](160, "ProbeUpload", rpc.RoleNode)

// PingPeers is a procedure of a volume server, from cluster version 5. It returns those of the addresses that do not answer the server.
var PingPeers = rpc.Declare[ServerAddresses, ServerAddresses](169, "PingPeers", rpc.RoleNode)

// PingPeersTimeout is the time after which PingPeers gives an address up. It allows for a first connection to each.
const PingPeersTimeout = 3 * time.Second

// CheckInbound is a procedure of a metadata node.
var CheckInbound = rpc.Declare[CheckInboundRequest, CheckInboundResponse](165, "CheckInbound", rpc.RoleNode)

// Echo is a procedure of a volume server.
var Echo = rpc.Declare[Padding, Padding](166, "Echo", rpc.RoleNode)

// ServeEcho is the handler of Echo.
func ServeEcho(_ context.Context, request *Padding) (*Padding, error) {
	return &Padding{Content: make([]byte, len(request.Content))}, nil
}

// ErrCoordinatorSilent means that a dry run did not reach its coordinator, which other callers may reach.
var ErrCoordinatorSilent = errors.New("this node gets no answer")

// CallProbeUpload calls ProbeUpload, and adds address to its error.
func CallProbeUpload(ctx context.Context, peers *rpc.Pool, address string, request *ProbeUploadRequest) error {
	if _, err := ProbeUpload.Call(ctx, peers.Client(address), request); err != nil {
		return fmt.Errorf("%s: %w", address, err)
	}
	return nil
}

// ReportLinks is a procedure of a metadata node, from release 0.4.1. It needs no majority.
var ReportLinks = rpc.Declare[LinkReport, LinkReportResponse](168, "ReportLinks", rpc.RoleAssigner)
