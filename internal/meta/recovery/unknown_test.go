package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

func TestUnknownVolumesAreVacantOnlyIfNoDiskCanHaveThem(t *testing.T) {
	for name, change := range map[string]func(*protocol.RecoverySource){
		"every disk":                      nil,
		"no server list":                  func(s *protocol.RecoverySource) { s.ServerList = nil },
		"an incomplete list":              func(s *protocol.RecoverySource) { s.ServerList.IsComplete = false },
		"the list of an earlier log":      func(s *protocol.RecoverySource) { s.Positions[0].RecoveryCount++ },
		"the list of another bootstrap":   func(s *protocol.RecoverySource) { s.ServerList.Position.Incarnation++ },
		"an absent second disk":           func(s *protocol.RecoverySource) { s.Disks = s.Disks[:1] },
		"an absent first disk":            func(s *protocol.RecoverySource) { s.Disks = s.Disks[1:] },
		"a directory that does not open":  func(s *protocol.RecoverySource) { s.LacksDisk = true },
		"a restore that has not finished": func(s *protocol.RecoverySource) { s.Positions[0].IsRestoring = true },
	} {
		servers := []*source{{RecoverySource: &protocol.RecoverySource{
			Location: &protocol.Location{Address: "v1:1"}, Disks: []*protocol.DiskStatus{{Disk: 1}, {Disk: 2}},
			Positions: []*history.Position{{Incarnation: 9, Length: 5}},
			ServerList: &protocol.ServerList{
				Position: &history.Position{Incarnation: 9, Length: 1}, IsComplete: true,
				Servers: []*protocol.ListedServer{{Address: "v1:1", Disk: 1}}, OtherDisks: []uint64{2},
			},
		}}}
		if change != nil {
			change(servers[0].RecoverySource)
		}
		p, err := newPlanner(nil, servers)
		require.NoError(t, err)
		p.skipVolumesBelow(10, true)
		p.skipVolumesBelow(11, false)
		p.summarizeServers(new(protocol.PlanRecoveryRequest), servers)
		p.decideUnknownVolumes(servers)
		require.Equal(t, change == nil, p.cluster.UnknownVolumes[0].IsVacant, name)
		require.False(t, p.cluster.UnknownVolumes[1].IsVacant, name)
	}
}
