package protocol

import (
	"cmp"
	"slices"
	"strings"
)

// RackSummary has the sums over the volume servers with the same Zone and Rack. Either may be empty.
type RackSummary struct {
	Zone string `json:"zone"`
	Rack string `json:"rack"`
	// Each server is in the first of the four counts that applies to it.
	MaintenanceCount int `json:"maintenanceCount"`
	UnreachableCount int `json:"unreachableCount"`
	IsolatedCount    int `json:"isolatedCount"`
	ReadyCount       int `json:"readyCount"`
	// MaintenanceEndUnix is the earliest end of a maintenance, and LastMaintenanceEndUnix the latest. Both are 0 without one.
	MaintenanceEndUnix     int64 `json:"maintenanceEndUnix"`
	LastMaintenanceEndUnix int64 `json:"lastMaintenanceEndUnix"`
	// UsableBytes is summed like ClusterStatus.FreeBytes. ZoneUsableBytes, the rack's part of that sum for its zone, is less if racks share a file system.
	UsableBytes     uint64 `json:"usableBytes"`
	ZoneUsableBytes uint64 `json:"zoneUsableBytes"`
	// These bytes include unreachable servers, as they last reported, but no missing or draining disk.
	CapacityBytes uint64 `json:"capacityBytes"`
	FreeBytes     uint64 `json:"freeBytes"`
}

// SummarizeRacks returns the racks in the order of their zones and names. It omits replaced servers.
func (x *ClusterStatus) SummarizeRacks() []RackSummary {
	racks := []RackSummary{}
	for _, server := range x.GetServers() {
		if server.ReplacedBy != 0 {
			continue
		}
		// The names become labels of metrics, which must be UTF-8.
		key := RackSummary{Zone: strings.ToValidUTF8(server.Location.GetZone(), "?"), Rack: strings.ToValidUTF8(server.Rack, "?")}
		index, found := slices.BinarySearchFunc(racks, key, func(a, b RackSummary) int { return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Rack, b.Rack)) })
		if !found {
			racks = slices.Insert(racks, index, key)
		}
		racks[index].addServer(server)
	}
	return racks
}

func (r *RackSummary) addServer(server *ServerStatus) {
	switch endUnix := server.MaintenanceEndUnix; {
	case endUnix != 0:
		r.MaintenanceCount++
		r.MaintenanceEndUnix = min(cmp.Or(r.MaintenanceEndUnix, endUnix), endUnix)
		r.LastMaintenanceEndUnix = max(r.LastMaintenanceEndUnix, endUnix)
	case !server.Reachable:
		r.UnreachableCount++
	case server.IsIsolated:
		r.IsolatedCount++
	default:
		r.ReadyCount++
	}
	r.UsableBytes += server.UsableBytes
	r.ZoneUsableBytes += server.ZoneUsableBytes
	for _, disk := range server.Disks {
		if !disk.Missing && !disk.Draining && !server.Draining {
			r.CapacityBytes += disk.CapacityBytes
			r.FreeBytes += disk.FreeBytes
		}
	}
}
