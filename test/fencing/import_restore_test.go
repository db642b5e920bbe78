package fencing

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestImporterPublishesNoFileWhoseCommitARestoreHasLost(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ctx := c.t.Context()
		_, err := protocol.ConfigureImports.Call(ctx, c.admin, &protocol.ConfigureImportsRequest{EndReserved: new(uint32(1000))})
		require.NoError(c.t, err)
		host := c.network.listen("importer:1")
		defer host.Close()
		store, err := client.New(client.Config{Addresses: c.metadataAddresses, LocalAddress: host.Endpoint, SpoolLimit: -1})
		require.NoError(c.t, err)
		defer store.Close()
		openSession := func() *importclient.Session {
			session, err := importclient.New(store).Open(ctx, sourceWithPart, importclient.Options{Owner: "test"})
			require.NoError(c.t, err)
			return session
		}
		saveFile := func(session *importclient.Session, key uint64) {
			_, err := session.Save(ctx, key, 1, importclient.Stamp{1}, io.NewSectionReader(strings.NewReader("saved"), 0, 5), importclient.Attributes{}, nil)
			require.NoError(c.t, err)
		}

		session := openSession()
		saveFile(session, 1)
		c.start(servers[0].address, c.loseLastCommands(func() { saveFile(session, 2) })...)
		c.network.restoreLinks()
		c.waitUntilReady(c.listServers()...)
		commitErr := session.Commit(ctx, importclient.CommitOptions{Switch: true})
		require.NoError(c.t, session.Close())
		require.ErrorIs(c.t, commitErr, importclient.ErrSuperseded)

		session = openSession()
		defer session.Close()
		saveFile(session, 2)
		require.NoError(c.t, session.Commit(ctx, importclient.CommitOptions{Switch: true}))
		c.waitForOnlyStatus(http.StatusOK, fileid.Needle{Volume: sourceWithPart, Key: 2, Cookie: 1}.String())
	})
}

func TestImportedFileWhoseHoldersAreLostIsListed(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ctx := c.t.Context()
		_, err := protocol.ConfigureImports.Call(ctx, c.admin, &protocol.ConfigureImportsRequest{EndReserved: new(uint32(1000))})
		require.NoError(c.t, err)
		host := c.network.listen("importer:1")
		defer host.Close()
		store, err := client.New(client.Config{Addresses: c.metadataAddresses, LocalAddress: host.Endpoint, SpoolLimit: -1})
		require.NoError(c.t, err)
		defer store.Close()
		session, err := importclient.New(store).Open(ctx, sourceWithPart, importclient.Options{Owner: "test"})
		require.NoError(c.t, err)
		saveFile := func(key uint64) string {
			_, err := session.Save(ctx, key, 1, importclient.Stamp{1}, io.NewSectionReader(strings.NewReader("saved"), 0, 5), importclient.Attributes{}, nil)
			require.NoError(c.t, err)
			return fileid.Needle{Volume: sourceWithPart, Key: key, Cookie: 1}.String()
		}
		keptID := saveFile(1)
		time.Sleep(time.Second)
		disks := c.powerOff(servers[2])
		lostID := saveFile(2)
		survivor := c.start(servers[2].address, disks...)
		for _, holder := range servers[:2] {
			c.network.blockCalls(survivor.endpoint, holder.endpoint) // It receives the map, and cannot fetch lostID.
		}
		c.waitUntilReady(survivor)
		time.Sleep(2 * time.Second)
		require.NoError(c.t, session.Commit(ctx, importclient.CommitOptions{Switch: true}))
		require.NoError(c.t, session.Close())
		time.Sleep(2 * time.Second)
		c.powerOff(servers[0])
		c.powerOff(servers[1])
		c.acceptLoss(fileid.ID{Volume: c.getFirstPart(), BaseKey: 1, BatchCount: 1}.String())
		time.Sleep(repairTime)
		c.expect(http.StatusOK, http.MethodGet, survivor, keptID, "")
		require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodGet, survivor, lostID, ""), "only lost disks had this file")
		listedIDs := c.listFilesWithoutHolder()
		knownbug.ExpectFailure(c.t, "Imported files can keep a 503 after two disks are lost", `\(nil\) does not contain`, func(t require.TestingT) {
			require.Contains(t, listedIDs, lostID)
		})
	})
}
