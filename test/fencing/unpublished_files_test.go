package fencing

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
)

// saveInPass uses the cookie 0, like recordFirstNeedleDelete.
func (c *cluster) saveInPass(session *importclient.Session, key uint64, content string) {
	reader := io.NewSectionReader(strings.NewReader(content), 0, int64(len(content)))
	_, err := session.Save(c.t.Context(), key, 0, importclient.Stamp{1}, reader, importclient.Attributes{}, nil)
	require.NoError(c.t, err)
}

func TestUnpublishedFileOfAKilledPassIsErased(t *testing.T) {
	simulateWith(t, 1, threeServers, shortDeadlineOptions, func(c *cluster, _ []*server) {
		const published, unpublished = "the published content", "the content of the killed pass"
		c.startMigration()
		store := c.startClient()
		session, err := importclient.New(store).Open(c.t.Context(), sourceWithPart, importclient.Options{Owner: "test"})
		require.NoError(c.t, err)
		defer session.Close()
		c.saveInPass(session, 2, published)
		require.NoError(c.t, session.Commit(c.t.Context(), importclient.CommitOptions{}))
		c.saveInPass(session, 3, unpublished)
		store.Close() // The session keeps its lease, and cannot renew it.
		record := &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_RECORD_DELETE, Source: sourceWithPart, NeedleKey: 3}
		_, err = protocol.ChangeImport.Call(c.t.Context(), c.admin, record)
		require.NoError(c.t, err)
		deleteTime := time.Now()
		c.waitUntil("the status reports the erasure", func() bool { return c.isErasureReported(deleteTime) })
		require.Zero(c.t, c.countCopies(unpublished))
		require.Equal(c.t, 3, c.countCopies(published))
	})
}

func TestInspectionKeepsTheFilesOfARunningPass(t *testing.T) {
	simulateWith(t, 1, threeServers, shortDeadlineOptions, func(c *cluster, _ []*server) {
		c.startMigration()
		importer := importclient.New(c.startClient())
		session, err := importer.Open(c.t.Context(), sourceWithPart, importclient.Options{Owner: "test"})
		require.NoError(c.t, err)
		const fileCount = 100
		for index := range uint64(fileCount) {
			c.saveInPass(session, index+2, "content")
			time.Sleep(300 * time.Millisecond)
		}
		require.NoError(c.t, session.Commit(c.t.Context(), importclient.CommitOptions{Switch: true}))
		require.NoError(c.t, session.Close())
		endTime := time.Now()
		c.waitUntil("the status reports the erasure", func() bool { return c.isErasureReported(endTime) })
		snapshot, err := importer.Load(c.t.Context(), sourceWithPart)
		require.NoError(c.t, err)
		for index := range uint64(fileCount) {
			entry, isFound := snapshot.Find(index + 2)
			require.True(c.t, isFound && entry.State == importclient.Live, "key %d", index+2)
		}
	})
}

func TestUnpublishedFileIsErasedWithoutARecordedDelete(t *testing.T) {
	simulateWith(t, 1, threeServers, shortDeadlineOptions, func(c *cluster, _ []*server) {
		const published, unpublished = "the published content", "the content of the killed pass"
		c.startMigration()
		store := c.startClient()
		session, err := importclient.New(store).Open(c.t.Context(), sourceWithoutPart, importclient.Options{Owner: "test"})
		require.NoError(c.t, err)
		defer session.Close()
		c.saveInPass(session, 2, published)
		require.NoError(c.t, session.Commit(c.t.Context(), importclient.CommitOptions{Switch: true}))
		c.saveInPass(session, 2, unpublished)
		store.Close()
		require.NoError(c.t, c.startClient().Delete(c.t.Context(), fileid.Needle{Volume: sourceWithoutPart, Key: 2}.String()))
		deleteTime := time.Now()
		c.waitUntil("the status reports the erasure", func() bool { return c.isErasureReported(deleteTime) })
		require.Zero(c.t, c.countCopies(published))
		require.Zero(c.t, c.countCopies(unpublished))
	})
}
