package statuspage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/clientlinks"
)

// listClientsByNode returns, by the address of a metadata or index node, the volume servers and gateways that reach it.
// The list is absent for a metadata node of a release that does not record them.
func (o *Overview) listClientsByNode() map[string]map[uint64]clientlinks.Client {
	clientsByNode := map[string]map[uint64]clientlinks.Client{}
	for _, node := range o.Index {
		clientsByNode[node.Address] = map[uint64]clientlinks.Client{}
	}
	for _, node := range o.Metadata {
		if node.Report == nil || node.Report.Clients == nil {
			continue
		}
		clientsByNode[node.Address] = map[uint64]clientlinks.Client{}
		for _, client := range node.Report.Clients {
			for _, address := range slices.Concat(client.ReachedIndexNodes, []string{node.Address}) {
				if clients, isNode := clientsByNode[address]; isNode {
					clients[client.ProcessID] = client
				}
			}
		}
	}
	return clientsByNode
}

// checkClientLinks fails if a volume server or gateway outside stoppedZone reaches a ready node of selected, and none of remaining.
func (o *Overview) checkClientLinks(role string, selected, remaining []quorumMember, stoppedZone string) error {
	clientsByNode := o.listClientsByNode()
	var failures []string
	for _, member := range selected {
		for processID, client := range clientsByNode[member.address] {
			isReached := func(other quorumMember) bool {
				clients, isRecorded := clientsByNode[other.address]
				_, isListed := clients[processID]
				return isListed || !isRecorded
			}
			isStopped := stoppedZone != "" && client.Zone == stoppedZone
			if member.isReady && !isStopped && !slices.ContainsFunc(remaining, isReached) {
				failures = append(failures, fmt.Sprintf("the %s reaches the %s node %s, and none of the remaining ones", client.Description, role, member.address))
			}
		}
	}
	if len(failures) > 0 {
		return errors.New(slices.Min(failures))
	}
	return nil
}
