package scheduler

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// MergedHosts is a disjoint-set forest of the host names that belong to one machine. It maps a name to a smaller one.
//
// Machine ids only merge hosts, and never split one: they change at each reboot, which the servers of a host report at different times.
type MergedHosts map[string]string

// MergeHosts merges the hosts of the servers whose last heartbeats have the same machine id.
// After a finalize it merges none until all servers have reported: a partial merge has domains that do not exist, and would start moves.
func MergeHosts(state *metadata.State, servers []*metadata.Server) MergedHosts {
	merged, firstHosts := MergedHosts{}, make(map[uint64]string, len(servers))
	for _, server := range servers {
		heartbeat := state.LastHeartbeat(server.ID)
		if heartbeat != nil && heartbeat.MachineId == nil && slices.ContainsFunc(server.Disks, func(disk metadata.Disk) bool { return !disk.Missing }) {
			return nil
		}
		machineID := heartbeat.GetMachineId()
		if machineID == 0 || server.Host == "" {
			continue
		}
		if firstHosts[machineID] == "" {
			firstHosts[machineID] = server.Host
		}
		if first, own := merged.GetHost(firstHosts[machineID]), merged.GetHost(server.Host); first != own {
			merged[max(first, own)] = min(first, own)
		}
	}
	return merged
}

// GetHost returns the smallest name of the machine that has the name host.
func (m MergedHosts) GetHost(host string) string {
	if parent := m[host]; parent != "" {
		m[host] = m.GetHost(parent)
		return m[host]
	}
	return host
}

// findUnidentifiedServers returns the ids of the servers whose first heartbeat since their start may still merge their host with another.
func findUnidentifiedServers(state *metadata.State, servers []*metadata.Server) map[uint32]bool {
	unidentified, hasMachineID := make(map[uint32]bool), false
	for _, server := range servers {
		if heartbeat := state.LastHeartbeat(server.ID); heartbeat == nil {
			unidentified[server.ID] = true
		} else if heartbeat.GetMachineId() != 0 {
			hasMachineID = true
			if heartbeat.Registration < server.Registration { // The machine may have rebooted, which changes its id.
				unidentified[server.ID] = true
			}
		}
	}
	if !hasMachineID {
		return nil
	}
	return unidentified
}
