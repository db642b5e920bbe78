package metadata

import "fmt"

// setMaintenance changes all servers of the command, or none.
func (t transition) setMaintenance(command *ConfigureServer) error {
	for _, id := range command.MaintainedServers {
		if t.getServer(id) == nil {
			return fmt.Errorf("server %d: %w", id, ErrUnknownServer)
		}
	}
	for _, id := range command.MaintainedServers {
		server := t.getServer(id).clone()
		if command.Action == ConfigureServer_SET_MAINTENANCE {
			server.MaintenanceEndUnix = command.TimeUnix
		} else if server.MaintenanceEndUnix <= command.TimeUnix { // Otherwise it was extended since the proposal.
			server.MaintenanceEndUnix = 0
		}
		t.publishServer(server)
	}
	return nil
}

// IsInMaintenance reports whether an operator has announced the server's absence. s may be nil.
func (s *Server) IsInMaintenance() bool { return s != nil && s.MaintenanceEndUnix != 0 }
