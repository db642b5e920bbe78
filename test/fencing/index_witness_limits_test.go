package fencing

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func (c *cluster) fetchIndexWitnesses() replicaset.Witnesses {
	listed, err := protocol.ListIndexWitnesses.Call(c.t.Context(), c.peers.Client(c.metadataAddresses[0]), new(protocol.Empty))
	require.NoError(c.t, err)
	return listed.DomainsByAddress
}

// exchangeWithWitnesses sends the call of an index node to each witness: that of a write, or that of a restart if offered is nil.
func (c *cluster) exchangeWithWitnesses(witnesses replicaset.Witnesses, offered *history.Position) (succeeded, failed, messages []string) {
	for _, address := range witnesses.ListAddresses() {
		_, err := protocol.ExchangeIndexPosition.Call(c.t.Context(), c.peers.Client(address), &protocol.IndexPositionOffer{Position: offered})
		if err == nil {
			succeeded = append(succeeded, address)
		} else {
			failed, messages = append(failed, address), append(messages, err.Error())
		}
	}
	return succeeded, failed, messages
}

func TestRemovedDisksThatHangDoNotBlockARestartOfTheIndex(t *testing.T) {
	shortenGracePeriod := func(config *metaserver.Config) { config.RepairGracePeriod = 5 * time.Second }
	simulateWith(t, 1, []int{2, 2, 2, 2}, options{editMetadataConfig: shortenGracePeriod}, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		_, failed, _ := c.exchangeWithWitnesses(c.fetchIndexWitnesses(), &history.Position{Incarnation: 1, Era: 1, Length: 1})
		require.Empty(c.t, failed)
		resumed := make(chan struct{})
		resumeDisks := sync.OnceFunc(func() { close(resumed) })
		defer resumeDisks()
		for _, s := range servers[:2] {
			disks := c.powerOff(s)
			disks[1].SetHook(func(vfs.Operation, string) error {
				<-resumed
				return nil
			})
			c.start(s.address, disks...)
		}
		c.waitUntil("both disks are removed", func() bool { return len(c.getStatus().Reclaim.GetRemovedDisks()) == 2 })
		c.waitUntilReady(c.listServers()...)
		time.Sleep(time.Minute)
		c.waitUntilRepaired()

		witnesses := c.fetchIndexWitnesses()
		_, failed, messages := c.exchangeWithWitnesses(witnesses, nil)
		knownbug.ExpectFailure(c.t, "Disks that hang at the start of two witnesses block a restart of the index", "is still being opened.*is still being opened", func(t require.TestingT) {
			require.False(t, witnesses.MayHideWrite(failed), "%q", messages)
		})

		resumeDisks()
		c.waitUntil("all witnesses report their positions", func() bool {
			_, failed, _ := c.exchangeWithWitnesses(witnesses, nil)
			return len(failed) == 0
		})
	})
}

func TestServersThatRestartDuringAMetadataOutageWitnessTheIndex(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		witnesses := c.fetchIndexWitnesses()
		time.Sleep(2 * time.Second)
		metadataDisks := []disk{c.powerOffMetadataNode(0), c.powerOffMetadataNode(1)}
		time.Sleep(10 * time.Second)
		_, failed, _ := c.exchangeWithWitnesses(witnesses, &history.Position{Incarnation: 1, Era: 1, Length: 1})
		require.Empty(c.t, failed, "servers that keep running are witnesses")
		for _, s := range servers[:2] {
			c.start(s.address, c.powerOff(s)...)
		}
		time.Sleep(time.Minute)

		position := &history.Position{Incarnation: 1, Era: 1, Length: 2}
		succeeded, _, messages := c.exchangeWithWitnesses(witnesses, position)
		knownbug.ExpectFailure(c.t, "Volume servers that restart during a metadata outage can block S3 deletes", "no disk in service.*no disk in service", func(t require.TestingT) {
			require.True(t, witnesses.HasQuorum(succeeded), "%q", messages)
		})

		for index, device := range metadataDisks {
			c.startMetadataNode(index, device)
		}
		c.waitUntil("all witnesses sync the position", func() bool {
			_, failed, _ := c.exchangeWithWitnesses(witnesses, position)
			return len(failed) == 0
		})
	})
}
