package metaclient

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A heartbeat shows nothing about the paths that uploads take. So a server pings the other servers of its
// writable volumes, and reports those that do not answer (journal/zones.md).
const (
	peerCheckInterval = 500 * time.Millisecond
	// maxSilentCheckCount counts checks instead of time, so a pause of this process accuses no peer.
	maxSilentCheckCount = 2
	peerPingTimeout     = 2 * time.Second
	// silentPeerLifetime is how long a silent peer is pinged after the last common volume has stopped being writable.
	silentPeerLifetime = time.Hour
)

type peerCheck struct {
	address    string
	lastListed time.Time
	isPinging  atomic.Bool
	// silentCheckCount is the number of checks since the last answer.
	silentCheckCount atomic.Int64
}

func (c *peerCheck) isSilent() bool { return c.silentCheckCount.Load() > maxSilentCheckCount }

func (c *peerCheck) pingPeer(ctx context.Context, client *rpc.Client) {
	defer c.isPinging.Store(false)
	ctx, cancel := context.WithTimeout(ctx, peerPingTimeout)
	defer cancel()
	if _, err := rpc.Ping.Call(ctx, client, new(rpc.Bytes)); err == nil {
		c.silentCheckCount.Store(0)
	}
}

func (s *Session) runPeerChecks(ctx context.Context) {
	var pings sync.WaitGroup
	defer pings.Wait()
	checks := make(map[uint32]*peerCheck)
	for async.Sleep(ctx, peerCheckInterval) {
		updatePeers(checks, s.inventory.ListUploadPeers(), time.Now())
		report := &protocol.PeerReport{PeerCount: uint32(len(checks))}
		for _, server := range slices.Sorted(maps.Keys(checks)) {
			check := checks[server]
			if check.silentCheckCount.Add(1); check.isSilent() {
				report.SilentPeers = append(report.SilentPeers, &protocol.SilentPeer{Server: server, Address: check.address})
			}
			if client := s.config.Peers.ProbeClient(check.address); !check.isPinging.Swap(true) {
				pings.Go(func() { check.pingPeer(ctx, client) })
			}
		}
		if len(report.SilentPeers) == 0 {
			report = nil
		}
		if previous := s.heartbeats.peerReport.Swap(report); len(previous.GetSilentPeers()) != len(report.GetSilentPeers()) {
			s.RequestHeartbeat()
		}
	}
}

// updatePeers adds the servers in addresses to checks, and removes the others unless they are silent.
func updatePeers(checks map[uint32]*peerCheck, addresses map[uint32]string, now time.Time) {
	for server, address := range addresses {
		if checks[server] == nil {
			checks[server] = new(peerCheck)
		}
		checks[server].address, checks[server].lastListed = address, now
	}
	maps.DeleteFunc(checks, func(server uint32, check *peerCheck) bool {
		_, isListed := addresses[server]
		return !isListed && (!check.isSilent() || now.Sub(check.lastListed) > silentPeerLifetime)
	})
}
