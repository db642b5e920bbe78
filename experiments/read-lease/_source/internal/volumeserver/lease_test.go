package volumeserver

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeleteWaitsForReadLeases(t *testing.T) {
	const lease = time.Second
	c := startCluster(t, func(config *Config) { config.ReadLease = lease })
	defer c.metadata.delayCalls("Heartbeat")()
	content := makeContent(1, smallSize)
	first, second := c.save(content), c.save(content)
	c.b.synchronize()
	c.a.delete(first).expect(http.StatusAccepted, "")
	c.b.get(first).expect(http.StatusNotFound, "deleted")

	// b gets no invalidation, so the delete must outlast its lease.
	leaseStart := time.Now()
	c.b.synchronize()
	c.b.pause()
	c.a.delete(second).expect(http.StatusAccepted, "")
	require.Greater(t, time.Since(leaseStart), lease)
	_, err := c.b.openFile(t.Context(), second)
	require.ErrorContains(t, err, "deleted")
}

func TestDeleteWaitsForTheReadLeaseOfAFormerReplica(t *testing.T) {
	const lease = time.Second
	c := startCluster(t, func(config *Config) { config.ReadLease = lease })
	defer c.metadata.delayCalls("Heartbeat")()
	content := makeContent(1, smallSize)
	first, second := c.save(content), c.save(content)
	c.a.delete(first).expect(http.StatusAccepted, "") // Outlasts the leases from before the volume's creation.

	leaseStart := time.Now()
	c.b.synchronize()
	c.b.get(second).expectContent(content)
	c.metadata.update(func() { c.metadata.removeReplica(c.b.address) })
	c.a.delete(second).expect(http.StatusAccepted, "")
	require.Greater(t, time.Since(leaseStart), lease)
	_, err := c.b.openFile(t.Context(), second)
	require.Error(t, err)
}

func TestPendingMoveGrantsNoReadLease(t *testing.T) {
	c := startCluster(t, func(config *Config) { config.ReadLease = time.Hour })
	c.metadata.update(func() { c.metadata.hasPendingVolume = true })
	c.b.restartOn(c.b.disk) // Ends the lease from its start.
	defer c.metadata.delayCalls("Heartbeat")()
	content := makeContent(1, smallSize)
	id := c.save(content)
	c.b.get(id).expectContent(content)
	c.metadata.update(func() { c.metadata.deleteKey(id.Key()) })
	c.b.get(id).expect(http.StatusNotFound, "deleted")
}

func TestReadLeaseDoesNotCoverALaterReplica(t *testing.T) {
	c := startCluster(t, func(config *Config) { config.ReadLease = time.Hour })
	content := makeContent(1, smallSize)
	id := c.save(content)
	destination := c.addServer()
	destination.synchronize()
	c.metadata.update(func() { c.metadata.addReplica(destination.address) })
	c.waitUntil("a heartbeat opens the replica", func() bool { return destination.manager.Get(testVolume) != nil })
	syncCount := c.metadata.getCallCount("Sync")
	destination.get(id).expectContent(content)
	require.Greater(t, c.metadata.getCallCount("Sync"), syncCount)
}
