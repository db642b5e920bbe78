package fencing

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/clusterfiles"
	"github.com/mosaic-lens/smalti/internal/log/history"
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
		time.Sleep(2 * time.Second)
		restored := &history.Position{Incarnation: 2, Era: 2, Length: 5}
		require.EqualValues(c.t, 100, exchangePosition(&protocol.IndexPositionOffer{Position: restored}), "the caller has not read the earlier era")
		require.EqualValues(c.t, 5, exchangePosition(&protocol.IndexPositionOffer{Position: restored, ReplacedEra: 1}))
		time.Sleep(300 * time.Millisecond)
		c.restartAll(c.powerOffAll())
		c.wipeMetadataNodes(0, 1, 2)
		c.recoverMetadata()
		require.EqualValues(c.t, 5, exchangePosition(new(protocol.IndexPositionOffer)))
	})
}
