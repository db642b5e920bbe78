package devcluster

import "strconv"

// addZone puts node into the zone that sequenceIndex selects, if the layout has zones.
func (l Layout) addZone(node Node, sequenceIndex int) Node {
	if l.Zones != 0 {
		node.Zone = "zone-" + strconv.Itoa(sequenceIndex%l.Zones)
		node.Command = append(node.Command, "--zone", node.Zone)
	}
	return node
}

// addFailureDomains puts a volume server into its rack, and into the zone of that rack.
func (l Layout) addFailureDomains(node Node) Node {
	if l.Racks == 0 {
		return l.addZone(node, node.Index)
	}
	rackIndex := node.Index % l.Racks
	node.Rack = "rack-" + strconv.Itoa(rackIndex)
	node.Command = append(node.Command, "--rack", node.Rack)
	return l.addZone(node, rackIndex)
}
