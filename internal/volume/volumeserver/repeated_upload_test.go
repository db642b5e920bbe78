package volumeserver

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestRepeatedUploadWithoutAQuorumReportsTheStoredAttributes(t *testing.T) {
	forEachSize(t, func(t *testing.T, size int) {
		c := startCluster(t)
		id, content := c.assign(), makeContent(1, size)
		c.a.put(id, content, "Content-Type", "image/png", "Content-Disposition", `inline; filename="first.png"`).expect(http.StatusCreated, "")
		c.waitForHolders(id, len(c.replicas))
		c.b.stop()
		c.c.stop()
		c.a.put(id, content, "Content-Type", "image/gif", "Content-Disposition", `inline; filename="second.gif"`).
			expect(http.StatusCreated, `"first.png"`).expect(http.StatusCreated, `"image/png"`)
	})
}

func TestRetryWithAnotherNameLeavesOneNameOnAllReplicas(t *testing.T) {
	c := startCluster(t)
	id, content := c.assign(), makeContent(1, 100)
	failed := storage.Upload{Key: id.Key(), Digest: c.computeDigest(content), Attributes: storage.Attributes{Name: "first.png"}}
	_, err := c.a.getStore().Append(failed, content)
	require.NoError(t, err)
	c.b.put(id, content, "Content-Disposition", `inline; filename="second.png"`).expect(http.StatusCreated, "")
	c.waitForHolders(id, len(c.replicas))
	getDisposition := func(s *testServer) string { return s.get(id).expectContent(content).Header.Get("Content-Disposition") }
	first, second := getDisposition(c.a), getDisposition(c.b)
	knownbug.ExpectFailure(t, "The replicas of a file can have different names or types", `first\.png`, func(t require.TestingT) {
		require.Equal(t, first, second)
	})
}
