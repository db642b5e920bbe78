package setup

import (
	"cmp"
	"fmt"
	"net"
	"strings"

	"github.com/mosaic-lens/smalti/internal/process/config"
)

// parseRole parses the flag of a role. An entry is HOST[:PORT][@ZONE], or for a volume server HOST[:PORT][@[ZONE/]RACK].
func parseRole(role string, entries []string, defaultPort int) (addresses []string, nodes []plannedNode, err error) {
	addresses, nodes = make([]string, len(entries)), make([]plannedNode, len(entries))
	for i, entry := range entries {
		address, label, _ := strings.Cut(entry, "@")
		zone, rack, hasSeparator := strings.Cut(label, "/")
		switch {
		case role == "volume" && !hasSeparator:
			zone, rack = "", label
		case role != "volume" && rack != "":
			return nil, nil, fmt.Errorf("--%s: %q names a rack, expected HOST[:PORT][@ZONE]", role, entry)
		}
		if zone, err = config.ParseZone(zone); err != nil {
			return nil, nil, fmt.Errorf("--%s: %w", role, err)
		}
		addresses[i], nodes[i] = address, plannedNode{role: role, zone: zone, rack: strings.TrimSpace(rack)}
	}
	if addresses, err = config.ParseAddresses(addresses, defaultPort); err != nil {
		return nil, nil, fmt.Errorf("--%s: %w", role, err)
	}
	for i, address := range addresses {
		nodes[i].address = address
	}
	return addresses, nodes, nil
}

// inheritZones gives a node without a zone that of the first node on its host that has one.
func inheritZones(nodes []plannedNode) {
	zones := make(map[string]string)
	for _, node := range nodes {
		zones[node.getHost()] = cmp.Or(zones[node.getHost()], node.zone)
	}
	for i, node := range nodes {
		nodes[i].zone = cmp.Or(node.zone, zones[node.getHost()])
	}
}

func (n plannedNode) getHost() string {
	host, _, _ := net.SplitHostPort(n.address)
	return host
}
