package statuspage

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	maxArchiveLag = time.Minute
	maxGarbageLag = time.Hour
)

// IndexNode is a node of the name index.
type IndexNode struct {
	Address string `json:"address"`
	// State is "ready", "not ready" or "unreachable". Cause explains the last two.
	State           string `json:"state"`
	Cause           string `json:"cause"`
	AppliedSequence uint64 `json:"appliedSequence"`
	Version         string `json:"version"`
	Zone            string `json:"zone"`

	// status is nil if the node did not answer.
	status *indexrpc.NodeStatus
}

// fetchIndexNodes asks the other metadata nodes for the addresses if this one has none, as the gateways do.
func (s *service) fetchIndexNodes(ctx context.Context, members []replog.MemberStatus) []IndexNode {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Promised)
	defer cancel()
	addresses := s.indexAddresses
	if len(addresses) == 0 {
		var memberAddresses []string
		for _, member := range members {
			memberAddresses = append(memberAddresses, member.Address)
		}
		// A member that does not answer is a problem of its own.
		addresses, _ = indexrpc.ListAddresses(ctx, rpc.NewGroup(s.environment.Peers, memberAddresses))
	}
	nodes := make([]IndexNode, len(addresses))
	var calls sync.WaitGroup
	for i, address := range addresses {
		calls.Go(func() { nodes[i] = s.fetchIndexNode(ctx, address) })
	}
	calls.Wait()
	return nodes
}

func (s *service) fetchIndexNode(ctx context.Context, address string) IndexNode {
	// A shorter timeout than that of a query would report an index that serves as not ready.
	status, err := indexrpc.GetStatus.Call(ctx, s.environment.Peers.Client(address), &indexrpc.StatusRequest{ReadinessTimeoutMs: timeouts.Request.Milliseconds()})
	if err != nil {
		return IndexNode{Address: address, State: "unreachable", Cause: err.Error()}
	}
	node := IndexNode{Address: address, State: "ready", Cause: status.NotReady, AppliedSequence: status.AppliedSequence, Version: status.Version, Zone: status.Zone, status: status}
	if node.Cause != "" {
		node.State = "not ready"
	}
	return node
}

func (p *problemList) addIndexProblems(nodes []IndexNode) {
	var (
		readyCount   int
		garbageLag   time.Duration
		fingerprints []uint64
	)
	for _, node := range nodes {
		if node.Cause == "" {
			readyCount++
			garbageLag = max(garbageLag, time.Duration(node.status.GarbageLagMs)*time.Millisecond)
			fingerprints = slices.Compact(append(fingerprints, node.status.SecretKeyFingerprint))
		}
	}
	p.add(len(nodes) > 0 && readyCount == 0, "No index node is ready, so S3 and tus requests fail (see docs/name-index.md)")
	addEach(p, "Index nodes that do not answer", nodes, func(node IndexNode) (string, bool) { return node.Address, node.status == nil })
	addEach(p, "Index nodes that are not ready", nodes, func(node IndexNode) (string, bool) {
		return node.Address + " (" + node.Cause + ")", node.status.GetNotReady() != ""
	})
	addEach(p, "Index nodes that cannot archive", nodes, func(node IndexNode) (string, bool) {
		lag := time.Duration(node.status.GetArchiveLagMs()) * time.Millisecond
		cause := cmp.Or(node.status.GetArchiveProblem(), fmt.Sprintf("no restore point has its changes of the last %s", lag.Round(time.Second)))
		return node.Address + " (" + cause + ")", lag > maxArchiveLag
	})
	addEach(p, "Index nodes whose secret key file does not decrypt access keys, whose requests fail (restore index.key, or create the keys again)", nodes,
		func(node IndexNode) (string, bool) {
			ids := node.status.GetUndecryptableAccessKeys()
			return node.Address + " (" + strings.Join(ids, " ") + ")", len(ids) > 0
		})
	p.add(slices.ContainsFunc(nodes, func(node IndexNode) bool { return node.status.GetIsLoading() }),
		`Buckets get 503, since the restore of a backup has not loaded all names (repeat "smalti restore" unless it runs)`)
	p.add(len(fingerprints) > 1, "The index nodes have different secret key files, so access keys fail at some of them")
	p.add(garbageLag > maxGarbageLag, fmt.Sprintf("The files of deleted objects have waited %s for their deletion; the logs of the index nodes say why", garbageLag.Round(time.Minute)))
}
