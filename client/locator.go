package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// lookupHedgeDelay is how long a read waits for the metadata nodes alone to locate its volume.
	lookupHedgeDelay = 400 * time.Millisecond
	// The list of servers is polled at an interval that doubles from minServerPollInterval, and returns to it after a change, or while it is empty.
	minServerPollInterval = 250 * time.Millisecond
	// pollDelayPerServer raises that minimum for a long list: every node has a client, and the list keeps changing while a cluster grows.
	pollDelayPerServer = 5 * time.Millisecond
	// A scan asks every server for its volumes, or after rescanInterval those that have not answered. A read waits at most maxScanWait for it.
	rescanInterval = time.Second
	scanInterval   = 10 * time.Second
	scanTimeout    = 3 * time.Second
	maxScanWait    = 500 * time.Millisecond
)

// locator finds the replicas of a volume while the metadata nodes do not answer, by asking the volume servers.
// Its results only route requests, so they may be outdated.
type locator struct {
	// isLookupLate is set from a lookup that failed or outlasted lookupHedgeDelay, until one succeeds.
	isLookupLate, isProbing atomic.Bool

	mutex sync.RWMutex
	// servers has sorted, distinct addresses.
	servers *protocol.ServerAddresses
	// volumes has the sorted volume ids of each server that has answered.
	volumes map[string][]uint32
	// scanDone is closed when the scan that began at scanTime has ended. It is nil if the next read starts a scan.
	scanDone               chan struct{}
	scanTime, fullScanTime time.Time
}

// followServers keeps the list of volume servers current, since it cannot be fetched once all metadata nodes are down.
func (c *Client) followServers() {
	for interval := minServerPollInterval; ; interval = min(2*interval, memberRefreshInterval) {
		hasChanged, err := c.refreshServers()
		if serverCount := c.locator.countServers(); hasChanged || serverCount == 0 && rpc.CodeOf(err) != rpc.Unimplemented {
			interval = max(minServerPollInterval, time.Duration(serverCount)*pollDelayPerServer)
		}
		if !async.Sleep(c.ctx, interval) {
			return
		}
	}
}

func (l *locator) countServers() int {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return len(l.servers.GetAddresses())
}

func (c *Client) refreshServers() (hasChanged bool, err error) {
	l := &c.locator
	l.mutex.RLock()
	request := &protocol.ServerAddresses{Digest: l.servers.GetDigest()}
	l.mutex.RUnlock()
	ctx, cancel := context.WithTimeout(c.ctx, scanTimeout)
	defer cancel()
	servers, err := protocol.ListServerAddresses.CallAny(ctx, c.metadata, request)
	if err != nil {
		return false, err
	}
	return l.updateServers(servers), nil
}

// updateServers applies a response of ListServerAddresses. One with a lower log index than l.servers only adds
// addresses: its node may be outdated, or may have a rebuilt log, whose indexes start again.
func (l *locator) updateServers(servers *protocol.ServerAddresses) (hasChanged bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	known := l.servers.GetAddresses()
	if len(servers.Addresses) == 0 { // The list is unchanged, or is that of a node that has lost its disk.
		if l.servers != nil && servers.Digest == l.servers.Digest {
			l.servers.Index = max(l.servers.Index, servers.Index)
		}
		return false
	}
	if servers.Index < l.servers.GetIndex() {
		merged := slices.Compact(slices.Sorted(slices.Values(slices.Concat(known, servers.Addresses))))
		if len(merged) == len(known) {
			return false
		}
		servers = &protocol.ServerAddresses{Addresses: merged, Index: l.servers.Index}
	}
	servers.Addresses = slices.Compact(slices.Sorted(slices.Values(servers.Addresses)))
	l.servers, l.volumes, l.scanDone = servers, map[string][]uint32{}, nil
	return true
}

// locateForRead returns the replicas of volume as locationCache.get does, from the metadata nodes or else from the volume servers.
func (c *Client) locateForRead(ctx context.Context, volume uint32) ([]*rpc.Client, error) {
	l := &c.locator
	if l.isLookupLate.Load() {
		if repeated := c.findAtServers(ctx, volume); repeated != nil {
			c.startLookupProbe(volume)
			return repeated, nil
		}
	}
	lookupCtx, cancelLookup := context.WithCancel(ctx)
	defer cancelLookup()
	found := make(chan []*rpc.Client, 1)
	hedge := time.AfterFunc(lookupHedgeDelay, func() {
		l.isLookupLate.Store(true)
		defer cancelLookup()
		// A lookup at paused nodes lasts until their connections time out, so a slow scan must not be the last attempt.
		repeated := c.findAtServers(lookupCtx, volume)
		for repeated == nil && async.Sleep(lookupCtx, minServerPollInterval) {
			repeated = c.findAtServers(lookupCtx, volume)
		}
		found <- repeated
	})
	repeated, err := c.lookUpReplicas(lookupCtx, volume)
	isHedged := !hedge.Stop()
	if !rpc.CodeOf(err).IsNodeSpecific() {
		return repeated, err
	}
	if cancelLookup(); isHedged {
		repeated = <-found
	}
	if repeated == nil && ctx.Err() == nil {
		l.isLookupLate.Store(true)
		repeated = c.findAtServers(ctx, volume)
	}
	if repeated == nil {
		return nil, err
	}
	return repeated, nil
}

// lookUpReplicas asks the metadata nodes, and caches the result.
func (c *Client) lookUpReplicas(ctx context.Context, volume uint32) ([]*rpc.Client, error) {
	response, err := c.lookUp(ctx, &protocol.LookupRequest{Volume: volume, IsForRouting: true})
	if err != nil {
		return nil, err
	}
	if c.locator.isLookupLate.Load() {
		c.locator.isLookupLate.Store(false)
	}
	return c.locations.set(volume, c.connect(newLocations(response.Locations))), nil
}

// startLookupProbe finds out in the background whether the metadata nodes answer again.
func (c *Client) startLookupProbe(volume uint32) {
	if c.locator.isProbing.Swap(true) {
		return
	}
	go func() {
		defer c.locator.isProbing.Store(false)
		ctx, cancel := context.WithTimeout(c.ctx, scanTimeout)
		defer cancel()
		if _, err := c.lookUpReplicas(ctx, volume); err != nil {
			async.Sleep(ctx, minServerPollInterval)
		}
	}()
}

// findAtServers returns nil if no server is known to have volume.
func (c *Client) findAtServers(ctx context.Context, volume uint32) []*rpc.Client {
	scanDone := c.startScan()
	replicas := c.listHolders(volume)
	if len(replicas) == 0 {
		select {
		case <-scanDone:
		case <-time.After(maxScanWait):
		case <-ctx.Done():
		}
		replicas = c.listHolders(volume)
	}
	switch {
	case len(replicas) == 0:
		return nil
	case len(replicas) < replicaset.VoterCount:
		return slices.Repeat(replicas, 2) // In the cache, a partial list would outlast the outage.
	}
	return c.locations.set(volume, replicas)
}

func (c *Client) listHolders(volume uint32) (replicas []*rpc.Client) {
	l := &c.locator
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, address := range l.servers.GetAddresses() {
		if _, found := slices.BinarySearch(l.volumes[address], volume); found {
			replicas = append(replicas, c.pool.Client(address))
		}
	}
	return replicas
}

// startScan starts a scan unless one is recent, and returns a channel that is closed when the last one has ended.
func (c *Client) startScan() <-chan struct{} {
	l := &c.locator
	l.mutex.Lock()
	defer l.mutex.Unlock()
	addresses, now := l.servers.GetAddresses(), time.Now()
	switch {
	case l.scanDone == nil || now.Sub(l.fullScanTime) > scanInterval:
		l.fullScanTime = now
	case len(l.volumes) < len(addresses) && now.Sub(l.scanTime) > rescanInterval:
		addresses = slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
			_, hasAnswered := l.volumes[address]
			return hasAnswered
		})
	default:
		return l.scanDone
	}
	l.scanDone, l.scanTime = make(chan struct{}), now
	go c.scanServers(addresses, l.scanDone)
	return l.scanDone
}

func (c *Client) scanServers(addresses []string, done chan<- struct{}) {
	defer close(done)
	ctx, cancel := context.WithTimeout(c.ctx, scanTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, address := range addresses {
		calls.Go(func() {
			// After an error, the server's earlier list remains.
			if response, err := protocol.ListLocalVolumes.Call(ctx, c.pool.Client(address), new(protocol.Empty)); err == nil {
				c.locator.mutex.Lock()
				defer c.locator.mutex.Unlock()
				c.locator.volumes[address] = response.Volumes
			}
		})
	}
	calls.Wait()
}
