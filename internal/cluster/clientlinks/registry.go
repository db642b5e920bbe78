package clientlinks

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// maxReportAge tolerates one lost report.
	maxReportAge = 2*reportInterval + time.Second
	// maxClientCount and maxReportBytes bound the memory of a Registry.
	maxClientCount = 4096
	maxReportBytes = 4096
)

// Client is a volume server or gateway that has recently reached a metadata node.
type Client struct {
	ProcessID uint64 `json:"processId,string"`
	// Description names the process in a message.
	Description       string   `json:"description"`
	Zone              string   `json:"zone,omitempty"`
	ReachedIndexNodes []string `json:"reachedIndexNodes,omitempty"`
	// AuditProblem is why the process cannot write its audit log, or empty.
	AuditProblem string `json:"auditProblem,omitempty"`
	// LeaseWaitSeconds is how long a volume server still refuses deletes because of the outage-read-lease of its predecessors.
	LeaseWaitSeconds uint32 `json:"leaseWaitSeconds,omitempty"`

	reportTime time.Time
}

// Registry has the recent reports at one metadata node.
type Registry struct {
	mutex   sync.Mutex
	clients map[uint64]Client
}

// NewRegistry returns a Registry that serves protocol.ReportLinks.
func NewRegistry(server *rpc.Server, indexAddresses []string) *Registry {
	r := &Registry{clients: map[uint64]Client{}}
	protocol.ReportLinks.Handle(server, func(ctx context.Context, report *protocol.LinkReport) (*protocol.LinkReportResponse, error) {
		caller, err := rpc.IdentifyCaller(ctx)
		if err != nil {
			return nil, err
		}
		return &protocol.LinkReportResponse{IndexAddresses: indexAddresses}, r.addReport(report, caller.Address)
	})
	return r
}

func (r *Registry) addReport(report *protocol.LinkReport, remoteAddress string) error {
	if size := report.SizeVT(); size > maxReportBytes {
		return rpc.Errorf(rpc.InvalidArgument, "the report has %d bytes, expected at most %d", size, maxReportBytes)
	}
	description := "volume server " + report.Address
	if report.IsGateway { // Gateways on different hosts may listen on the same address.
		description = "gateway " + report.Address + ", which connects from " + remoteAddress + ","
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isKnown := r.clients[report.ProcessId]; !isKnown {
		if r.removeExpiredClients(); len(r.clients) >= maxClientCount {
			return rpc.Errorf(rpc.Unavailable, "%d processes report their links, which is the limit", maxClientCount)
		}
	}
	r.clients[report.ProcessId] = Client{
		ProcessID: report.ProcessId, Description: description, Zone: strings.Clone(report.Zone),
		ReachedIndexNodes: cloneStrings(report.ReachedIndexNodes), AuditProblem: strings.Clone(report.AuditProblem), reportTime: time.Now(),
		LeaseWaitSeconds: report.LeaseWaitSeconds,
	}
	return nil
}

// cloneStrings detaches texts from the buffer of their message.
func cloneStrings(texts []string) (clones []string) {
	for _, text := range texts {
		clones = append(clones, strings.Clone(text))
	}
	return clones
}

func (r *Registry) removeExpiredClients() {
	now := time.Now()
	maps.DeleteFunc(r.clients, func(_ uint64, client Client) bool { return now.Sub(client.reportTime) > maxReportAge })
}

// ListClients never returns nil.
func (r *Registry) ListClients() []Client {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeExpiredClients()
	clients := slices.AppendSeq([]Client{}, maps.Values(r.clients))
	slices.SortFunc(clients, func(a, b Client) int { return cmp.Compare(a.Description, b.Description) })
	return clients
}
