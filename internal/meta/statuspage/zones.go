package statuspage

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

const zoneRemedy = "set --zone, and run smalti admin finalize after an upgrade"

// quorumMember is a metadata or index node. Its zone is empty if it has none, or did not answer.
type quorumMember struct {
	address, zone string
	isReady       bool
	// index is the node's position in its log, and silentPeers has those of the nodes that do not answer it.
	index       int
	silentPeers []int
}

// listConnectedMembers returns the members that have a majority of groupSize nodes among members.
func listConnectedMembers(members []quorumMember, groupSize int) (connected []quorumMember) {
	for _, member := range members {
		linkCount := 0
		for _, peer := range members {
			if !slices.Contains(member.silentPeers, peer.index) && !slices.Contains(peer.silentPeers, member.index) {
				linkCount++
			}
		}
		if 2*linkCount > groupSize {
			connected = append(connected, member)
		}
	}
	return connected
}

// quorumGroup is the nodes of one role, a majority of which must be ready.
type quorumGroup struct {
	role    string
	members []quorumMember
}

func (o *Overview) listQuorumGroups() []quorumGroup {
	metadata, index := quorumGroup{role: "metadata"}, quorumGroup{role: "index"}
	for _, node := range o.Metadata {
		member := quorumMember{address: node.Address, isReady: node.isReady(), index: node.Index}
		if node.Report != nil {
			member.zone, member.silentPeers = node.Report.Zone, node.Report.SilentPeers
		}
		metadata.members = append(metadata.members, member)
	}
	for _, node := range o.Index {
		member := quorumMember{address: node.Address, zone: node.Zone, isReady: node.Cause == "", index: int(node.status.GetNodeIndex())}
		for _, peer := range node.status.GetSilentPeers() {
			member.silentPeers = append(member.silentPeers, int(peer))
		}
		index.members = append(index.members, member)
	}
	return []quorumGroup{metadata, index}
}

// findZoneWarnings lists why the loss of a zone would stop the cluster. A cluster in one zone gets no warning.
func (o *Overview) findZoneWarnings() []string {
	warnings, capacities, groups := problemList{}, replicaset.ZoneCapacities{}, o.listQuorumGroups()
	for _, rack := range o.Racks {
		if rack.Zone != "" && rack.CapacityBytes > 0 {
			capacities[rack.Zone] += rack.CapacityBytes
		}
	}
	storageZones := slices.Sorted(maps.Keys(capacities))
	zones := slices.Clone(storageZones)
	for _, group := range groups {
		for _, member := range group.members {
			if member.zone != "" && !slices.Contains(zones, member.zone) {
				zones = append(zones, member.zone)
			}
		}
	}
	if len(zones) < 2 {
		return warnings
	}
	for _, group := range groups {
		for _, zone := range zones {
			outsideCount := len(slices.DeleteFunc(slices.Clone(group.members), func(member quorumMember) bool { return member.zone == zone }))
			warnings.add(len(group.members) > 0 && 2*outsideCount <= len(group.members),
				fmt.Sprintf("Zone %s has %d of the %d %s nodes, so its loss would leave no majority", zone, len(group.members)-outsideCount, len(group.members), group.role))
		}
		addEach(&warnings, "Nodes of the "+group.role+" without a zone (set --zone)", group.members, func(member quorumMember) (string, bool) {
			return member.address, member.isReady && member.zone == ""
		})
	}
	warnings.add(len(storageZones) > 0 && len(storageZones) < replicaset.VoterCount,
		fmt.Sprintf("The volume servers are in only the zones %v, so each volume has at least two replicas in one zone", storageZones))
	addEach(&warnings, "Zones with under a quarter of the capacity of another (check --zone of their servers)", storageZones, func(zone string) (string, bool) {
		return zone, capacities.IsMinor(zone)
	})
	o.addServersWithoutZone(&warnings)
	return warnings
}

func (o *Overview) addServersWithoutZone(problems *problemList) {
	addEach(problems, "Volume servers without a zone ("+zoneRemedy+")", o.Storage.GetServers(), func(server *protocol.ServerStatus) (string, bool) {
		return server.Location.GetAddress(), server.Reachable && server.Location.GetZone() == ""
	})
}

// CheckQuorumsWithout fails unless the metadata and the index keep a majority of ready, connected nodes without those that selector
// names by Server or else by Zone, and each volume server and gateway that reaches one of those also reaches one of these.
// A node without a zone may be in any, so a volume server without one fails the check of a zone.
func (o *Overview) CheckQuorumsWithout(selector *protocol.ServerSelector) (selectedAddresses []string, err error) {
	if !o.IsCurrent {
		return nil, errors.New("no metadata node has a current status")
	}
	isZone, stoppedZone := selector.Server == "", ""
	if isZone {
		stoppedZone = selector.Zone
	}
	var problems problemList
	if o.addServersWithoutZone(&problems); isZone && len(problems) > 0 {
		return nil, errors.New(problems[0])
	}
	for _, group := range o.listQuorumGroups() {
		var selected, remaining []quorumMember
		isAffected := isZone && len(group.members) > 0
		for _, member := range group.members {
			switch {
			case member.address == selector.Server || isZone && member.zone == selector.Zone:
				selectedAddresses, isAffected = append(selectedAddresses, member.address), true
				selected = append(selected, member)
			case member.isReady && (!isZone || member.zone != ""):
				remaining = append(remaining, member)
			}
		}
		if isAffected && 2*len(remaining) <= len(group.members) {
			condition := "would remain ready"
			if isZone {
				condition = fmt.Sprintf("are ready and have another --zone than %q", selector.Zone)
			}
			return nil, fmt.Errorf("only %d of the %d %s nodes %s", len(remaining), len(group.members), group.role, condition)
		}
		connected := listConnectedMembers(remaining, len(group.members))
		if isAffected && 2*len(connected) <= len(group.members) {
			return nil, fmt.Errorf("only %d of the %d %s nodes would reach a majority, since the remaining ones do not all answer each other",
				len(connected), len(group.members), group.role)
		}
		if err := o.checkClientLinks(group.role, selected, connected, stoppedZone); err != nil {
			return nil, err
		}
	}
	return selectedAddresses, nil
}
