package volumeserver

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestDeletedContentIsFoundInADownloadAndInARetiredReplica(t *testing.T) {
	c := startCluster(t)
	id := c.save(makeContent(1, smallSize))
	c.waitForHolders(id, 3)
	findContents := func() []*protocol.DeletedContent {
		response, err := c.a.reclaimer.FindDeletedContent(t.Context(), new(protocol.FindDeletedContentRequest))
		require.NoError(t, err)
		return response.Contents
	}
	requireObstacle := func(expected string) {
		contents := findContents()
		require.Len(t, contents, 1)
		require.Contains(t, contents[0].Obstacle, expected)
	}
	c.waitUntil("the replica has no deleted content", func() bool { return len(findContents()) == 0 })
	download, _, err := c.a.openFile(t.Context(), id, readAccess{})
	require.NoError(t, err)
	c.a.delete(id).expect(http.StatusAccepted, "")
	requireObstacle("downloads")

	c.metadata.update(func() { c.metadata.removeReplica(c.a.address) })
	c.waitUntil("the replica is retired", func() bool { return c.a.manager.Get(testVolume) == nil })
	requireObstacle("retired")

	download.Close()
	c.waitUntil("the retired replica is erased", func() bool { return len(findContents()) == 0 })
}
