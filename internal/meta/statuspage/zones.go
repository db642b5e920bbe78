package statuspage

import (
	"fmt"
	"maps"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// findZoneWarnings lists why the loss of a zone would stop the cluster. A cluster in one zone gets no warning.
func (o *Overview) findZoneWarnings() []string {
	warnings, metadataNodeCounts := problemList{}, map[string]int{}
	for _, server := range o.Storage.GetServers() {
		metadataNodeCounts[server.Location.GetZone()] = 0
	}
	for _, node := range o.Metadata {
		if node.Report != nil {
			metadataNodeCounts[node.Report.Zone]++
		}
	}
	delete(metadataNodeCounts, "")
	if len(metadataNodeCounts) < 2 {
		return warnings
	}
	for _, zone := range slices.Sorted(maps.Keys(metadataNodeCounts)) {
		warnings.add(2*metadataNodeCounts[zone] >= len(o.Metadata),
			fmt.Sprintf("Zone %s has %d of the %d metadata nodes, so its loss would leave no majority", zone, metadataNodeCounts[zone], len(o.Metadata)))
	}
	addEach(&warnings, `Volume servers without a zone (set --zone, and run "smalti admin finalize" after an upgrade)`, o.Storage.GetServers(),
		func(server *protocol.ServerStatus) (string, bool) {
			return server.Location.GetAddress(), server.Location.GetZone() == ""
		})
	return warnings
}
