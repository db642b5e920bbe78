package fencing

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/clusterfiles"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
)

// The archiver saves a new checkpoint, and reports its lag, by this listing.
func TestArchiveListingReportsAKnownFileThatIsUnavailable(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		store := c.startClient()
		storage := clusterfiles.NewArchiveStorage(store)
		require.NoError(c.t, storage.SaveFile(c.t.Context(), "checkpoint", []byte("page")))
		files, err := storage.ListFiles(c.t.Context())
		require.NoError(c.t, err)
		require.NoError(c.t, files[0].Err)

		c.replaceAllServers()
		time.Sleep(2 * time.Minute)
		files, err = clusterfiles.NewArchiveStorage(store).ListFiles(c.t.Context())
		require.NoError(c.t, err)
		require.Error(c.t, files[0].Err, "a new listing")
		files, err = storage.ListFiles(c.t.Context())
		require.NoError(c.t, err)
		require.Error(c.t, files[0].Err)
		require.Equal(c.t, "checkpoint", files[0].Name, "the comparison with the log needs only the name")
	})
}

// A restarted index compares its log with these names and contents.
func TestUndecidedFileOfTheArchiveIsReadFromAnyCopy(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ctx, content := c.t.Context(), bytes.Repeat([]byte("commands"), protocol.MaxInlineSize/3)
		storage := clusterfiles.NewArchiveStorage(c.startClient())
		require.NoError(c.t, storage.SaveFile(ctx, "journal-1-1-1", content))
		c.sleepPastTick()
		require.NoError(c.t, storage.SaveFile(ctx, "journal-1-2-2", content))
		_, disks := c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers[:2], disks[:2])
		c.recoverMetadata()
		time.Sleep(5 * time.Second)

		store := c.startClient()
		unproven := clusterfiles.UnprovenArchive{Storage: clusterfiles.NewArchiveStorage(store), Cluster: store, Peers: c.peers}
		files, err := unproven.ListFiles(ctx)
		require.NoError(c.t, err)
		require.NoError(c.t, archive.CheckAvailable(archive.IgnoreErrorsOfNamedFiles(files)))
		index := slices.IndexFunc(files, func(file archive.File) bool { return file.Name == "journal-1-2-2" })
		require.GreaterOrEqual(c.t, index, 0)
		require.Error(c.t, files[index].Err, "the file is undecided, and in no restore point")
		read, err := unproven.ReadFile(ctx, files[index].ID)
		require.NoError(c.t, err)
		require.True(c.t, bytes.Equal(content, read))
	})
}

func TestIndexPositionOutlastsAPowerLossAndARebuild(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		exchangePosition := func(offer *protocol.IndexPositionOffer) uint64 {
			stored, err := protocol.ExchangeIndexPosition.Call(c.t.Context(), c.peers.Client(servers[0].address), offer)
			require.NoError(c.t, err)
			require.Zero(c.t, stored.Position.GetRecoveryCount())
			return stored.Position.GetLength()
		}
		require.EqualValues(c.t, 100, exchangePosition(&protocol.IndexPositionOffer{Position: &history.Position{Incarnation: 1, Era: 1, Length: 100}}))
		restored := &history.Position{Incarnation: 2, Era: 2, Length: 5}
		require.EqualValues(c.t, 100, exchangePosition(&protocol.IndexPositionOffer{Position: restored}), "the caller has not read the earlier era")
		require.EqualValues(c.t, 5, exchangePosition(&protocol.IndexPositionOffer{Position: restored, ReplacedEra: 1}))
		c.restartAll(c.powerOffAll())
		c.wipeMetadataNodes(0, 1, 2)
		c.recoverMetadata()
		require.EqualValues(c.t, 5, exchangePosition(new(protocol.IndexPositionOffer)))
	})
}

func TestIndexPositionIsSyncedBesideAHungDisk(t *testing.T) {
	simulate(t, 1, []int{2, 1, 1}, func(c *cluster, servers []*server) {
		var syncCount atomic.Int64
		var isHung [2]atomic.Bool
		for index, device := range servers[0].mounts.ListDisks() {
			device.SetHook(func(operation vfs.Operation, path string) error {
				if operation == vfs.OperationSync && strings.HasSuffix(path, "index-history") {
					syncCount.Add(1)
					for time.Sleep(20 * time.Millisecond); isHung[index].Load(); {
						time.Sleep(20 * time.Millisecond)
					}
				}
				return nil
			})
		}
		var length atomic.Uint64
		offerPosition := func() error {
			offer := &protocol.IndexPositionOffer{Position: &history.Position{Incarnation: 1, Era: 1, Length: length.Add(1)}}
			_, err := protocol.ExchangeIndexPosition.Call(c.t.Context(), c.peers.Client(servers[0].address), offer)
			return err
		}
		var offers errgroup.Group
		for range 50 {
			offers.Go(offerPosition)
		}
		require.NoError(c.t, offers.Wait())
		require.LessOrEqual(c.t, syncCount.Load(), int64(5), "concurrent offers share their syncs")

		for index := range isHung {
			isHung[index].Store(true)
			startTime := time.Now()
			err := offerPosition()
			isHung[index].Store(false)
			require.NoError(c.t, err)
			require.Less(c.t, time.Since(startTime), timeouts.Promised/2)
		}
		isHung[0].Store(true)
		isHung[1].Store(true)
		err := offerPosition()
		isHung[0].Store(false)
		isHung[1].Store(false)
		require.ErrorContains(c.t, err, "no disk has synced")
	})
}

func (c *cluster) listIndexWitnesses() []string { return c.fetchIndexWitnesses().ListAddresses() }

func TestSilentServerWitnessesTheIndexUntilAnOperatorGivesItUp(t *testing.T) {
	simulate(t, 1, []int{1, 1, 1, 1, 1}, func(c *cluster, servers []*server) {
		all := c.listIndexWitnesses()
		require.Len(c.t, all, len(servers))
		c.powerOff(servers[3])
		c.powerOff(servers[4])
		time.Sleep(10 * time.Second)
		require.Equal(c.t, all, c.listIndexWitnesses())

		_, err := protocol.DrainServer.Call(c.t.Context(), c.admin, &protocol.DrainServerRequest{Server: servers[4].address})
		require.NoError(c.t, err)
		require.Equal(c.t, all[:4], c.listIndexWitnesses())
		c.declareLoss()
		require.Equal(c.t, all[:3], c.listIndexWitnesses())
	})
}

func TestIndexHasNoWitnessesBeforeClusterVersion5(t *testing.T) {
	simulateBootstrap(t, 1, threeServers, newCluster3Bootstrap(t), func(c *cluster, _ []*server) {
		require.Empty(c.t, c.listIndexWitnesses())
	})
}

func TestFirstIndexPositionsNeedNoSpace(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		time.Sleep(2 * time.Second)
		readSize := func() int {
			content, err := vfs.ReadFile(servers[0].mounts.ListDisks()[0], "/data/index-history")
			require.NoError(c.t, err)
			return len(content)
		}
		size := readSize()
		c.restartAll(c.powerOffAll())
		servers = c.listServers()
		time.Sleep(2 * time.Second)
		client := c.peers.Client(servers[0].address)
		stored, err := protocol.ExchangeIndexPosition.Call(c.t.Context(), client, new(protocol.IndexPositionOffer))
		require.NoError(c.t, err)
		require.Nil(c.t, stored.Position)
		for length := range uint64(3) {
			_, err := protocol.ExchangeIndexPosition.Call(c.t.Context(), client, &protocol.IndexPositionOffer{Position: &history.Position{Incarnation: 1, Era: 1, Length: length + 1}})
			require.NoError(c.t, err)
			require.Equal(c.t, size, readSize())
		}
	})
}

func TestServerThatRepairHasEmptiedWitnessesOnlyRestarts(t *testing.T) {
	shortenGracePeriod := func(config *metaserver.Config) { config.RepairGracePeriod = 5 * time.Second }
	simulateWith(t, 1, []int{1, 1, 1, 1}, options{bootstrap: metaserver.Bootstrap, editMetadataConfig: shortenGracePeriod}, func(c *cluster, servers []*server) {
		all := c.listIndexWitnesses()
		c.powerOff(servers[3])
		time.Sleep(2 * time.Minute)
		require.Equal(c.t, all[:3], c.listIndexWitnesses())
		listed, err := protocol.ListIndexWitnesses.Call(c.t.Context(), c.peers.Client(c.metadataAddresses[0]), new(protocol.Empty))
		require.NoError(c.t, err)
		require.Equal(c.t, all, replicaset.Witnesses(listed.FormerDomainsByAddress).ListAddresses())
	})
}

func TestIndexWitnessesOnOneMachineShareADomain(t *testing.T) {
	nameHosts := func(config *volumeserver.Config) {
		config.Host, config.MachineID = config.Address, max(2, uint64(config.Address[1]-'0'))
	}
	simulateWith(t, 1, []int{1, 1, 1, 1}, options{bootstrap: metaserver.Bootstrap, editServerConfig: nameHosts}, func(c *cluster, _ []*server) {
		time.Sleep(10 * time.Second)
		listed, err := protocol.ListIndexWitnesses.Call(c.t.Context(), c.peers.Client(c.metadataAddresses[0]), new(protocol.Empty))
		require.NoError(c.t, err)
		witnesses := replicaset.Witnesses(listed.DomainsByAddress)
		require.False(c.t, witnesses.HasQuorum([]string{"v1:1", "v2:1"}))
		require.True(c.t, witnesses.HasQuorum([]string{"v1:1", "v3:1"}))
	})
}

func TestServerReportsNoIndexPositionWhileADiskOpens(t *testing.T) {
	for _, delay := range []time.Duration{25 * time.Second, 2 * time.Minute} { // The longer one counts as a hang.
		simulate(t, 1, []int{2, 1, 1}, func(c *cluster, servers []*server) {
			exchangePosition := func(offered *history.Position) (*protocol.IndexPosition, error) {
				return protocol.ExchangeIndexPosition.Call(c.t.Context(), c.peers.Client(servers[0].address), &protocol.IndexPositionOffer{Position: offered})
			}
			_, err := exchangePosition(&history.Position{Incarnation: 1, Era: 1, Length: 7})
			require.NoError(c.t, err)
			disks, openTime := c.powerOff(servers[0]), time.Now().Add(delay)
			for _, device := range disks {
				if content, _ := vfs.ReadFile(device, "/data/index-history"); len(bytes.Trim(content, "\x00")) > 0 {
					device.SetHook(func(vfs.Operation, string) error {
						time.Sleep(time.Until(openTime))
						return nil
					})
					break
				}
			}
			c.start(servers[0].address, disks...)
			c.waitUntil("the server reports the position", func() bool {
				stored, err := exchangePosition(nil)
				require.True(c.t, err != nil || stored.Position.GetLength() == 7, "the position is outdated")
				return err == nil
			})
		})
	}
}
