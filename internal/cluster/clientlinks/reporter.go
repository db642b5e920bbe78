// Package clientlinks tells each metadata node which volume servers and gateways reach it, and which index nodes those
// reach. "smalti admin ok-to-stop" uses that to refuse the stop of the last node that one of them reaches.
package clientlinks

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// reportInterval exceeds the two timeouts of a report.
const reportInterval = 2 * time.Second

// Reporter describes a process that calls the metadata nodes.
type Reporter struct {
	Metadata *rpc.Group
	// Address is the one on which the process listens.
	Address, Zone string
	// IsGateway makes the reports include the links to the index nodes.
	IsGateway bool
	// DescribeAuditProblem, unless nil, returns why the process cannot write its audit log, or "".
	DescribeAuditProblem func() string
	// GetLeaseWait, unless nil, returns how long deletes still wait for the outage-read-lease of the predecessors of the process.
	GetLeaseWait func() time.Duration
}

// Run reports to every metadata node until ctx ends.
func (r Reporter) Run(ctx context.Context) {
	var indexAddresses []string
	for processID := rand.Uint64(); ctx.Err() == nil; async.SleepUntilTick(ctx, reportInterval) {
		report := &protocol.LinkReport{ProcessId: processID, Address: r.Address, Zone: r.Zone, IsGateway: r.IsGateway}
		report.ReachedIndexNodes = r.pingNodes(ctx, indexAddresses)
		if r.DescribeAuditProblem != nil {
			report.AuditProblem = r.DescribeAuditProblem()
		}
		if r.GetLeaseWait != nil {
			report.LeaseWaitSeconds = uint32((r.GetLeaseWait() + time.Second - 1) / time.Second)
		}
		if addresses := r.sendReport(ctx, report); r.IsGateway && len(addresses) > 0 {
			indexAddresses = addresses
		}
	}
}

// pingNodes returns the addresses that answer.
func (r Reporter) pingNodes(ctx context.Context, addresses []string) []string {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	reached := make([]string, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			if _, err := rpc.Ping.Call(ctx, r.Metadata.Pool().Client(address), new(rpc.Bytes)); err == nil {
				reached[index] = address
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(reached, func(address string) bool { return address == "" })
}

// sendReport returns the addresses of the index nodes that any response has.
func (r Reporter) sendReport(ctx context.Context, report *protocol.LinkReport) []string {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	nodes := r.Metadata.Clients()
	lists := make([][]string, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			response, _ := protocol.ReportLinks.Call(ctx, node, report) // The node records a failure as an absent report.
			lists[index] = response.GetIndexAddresses()
		})
	}
	calls.Wait()
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}
