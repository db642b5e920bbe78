package statuspage

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// addLeaseWaits names each volume server with replicas that refuse deletes until the outage-read-lease of their predecessors has expired.
func (p *problemList) addLeaseWaits(o *Overview) {
	waits := map[string]time.Duration{}
	for _, node := range o.Metadata {
		if node.Report == nil {
			continue
		}
		for _, client := range node.Report.Clients {
			waits[client.Description] = max(waits[client.Description], time.Duration(client.LeaseWaitSeconds)*time.Second)
		}
	}
	addEach(p, "Servers that refuse deletes until the outage-read-lease of their predecessors has expired", slices.Sorted(maps.Keys(waits)),
		func(name string) (string, bool) {
			return fmt.Sprintf("%s (%v left)", name, waits[name]), waits[name] > 0
		})
}
