package statuspage

import (
	"maps"
	"slices"
)

// addAuditProblems names each process that cannot write its audit log. Such a process is ready, since it serves uploads and reads.
func (p *problemList) addAuditProblems(o *Overview) {
	causes := map[string]string{}
	// Each metadata node describes a gateway with the port of another connection.
	isListed := map[uint64]bool{}
	for _, node := range o.Metadata {
		if node.Report == nil {
			continue
		}
		causes["metadata node "+node.Address] = node.Report.AuditProblem
		for _, client := range node.Report.Clients {
			if client.AuditProblem != "" && !isListed[client.ProcessID] {
				causes[client.Description], isListed[client.ProcessID] = client.AuditProblem, true
			}
		}
	}
	for _, node := range o.Index {
		causes["index node "+node.Address] = node.status.GetAuditProblem()
	}
	addEach(p, "Nodes that cannot write their audit log, and refuse deletes and admin commands", slices.Sorted(maps.Keys(causes)),
		func(name string) (string, bool) { return name + " (" + causes[name] + ")", causes[name] != "" })
}
