package volumeserver

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/gateway"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

func TestUploadIsGoneIfItsFileIsDeletedDuringTheComparison(t *testing.T) {
	c := startClusterOfVersion(t, version.Cluster1) // Its comparison reads the file.
	content := makeContent(1, smallSize)
	id := c.save(content)
	c.waitForHolders(id, 3)
	c.b.stop()
	c.c.stop()
	c.metadata.update(func() { c.metadata.deletesAfterLookup = true })
	c.a.put(id, content).expect(http.StatusGone, "deleted")
}

func TestComparisonReportsADeleteAfterItsLookup(t *testing.T) {
	c := startCluster(t)
	id := c.save(makeContent(1, smallSize))
	replica := c.a.manager.Get(testVolume)
	record, err := replica.LookupFile(t.Context(), id.Key())
	require.NoError(t, err)
	c.a.delete(id).expect(http.StatusAccepted, "")
	c.b.stop()
	c.c.stop()
	c.waitUntil("the erasure", func() bool { return !c.a.hasCopy(id, makeContent(1, smallSize)) })
	err = c.a.reads.NewReader(replica).CompareSaved(t.Context(), id.Key(), record, digest.Sum{})
	require.Equal(t, rpc.NotFound, rpc.CodeOf(err), "error: %v", err)
}

func TestSplitVoteWithoutTheThirdReplicaAsksForANewID(t *testing.T) {
	forEachSize(t, func(t *testing.T, size int) {
		c := startCluster(t)
		id := c.assign()
		c.a.plant(id, makeContent(1, size))
		c.b.stop()
		for _, coordinator := range []*testServer{c.a, c.c} {
			coordinator.put(id, makeContent(2, size)).expect(http.StatusServiceUnavailable, `"code":"sealed"`)
		}
	})
}

func TestVotesForTwoOtherContentsAreNoConflict(t *testing.T) {
	forEachSize(t, func(t *testing.T, size int) {
		c := startCluster(t)
		id := c.assign()
		c.a.plant(id, makeContent(1, size))
		c.b.plant(id, makeContent(2, size))
		c.c.put(id, makeContent(3, size)).expect(http.StatusServiceUnavailable, `"code":"sealed"`)
	})
}

// idleService is a node.Service whose Run only waits.
type idleService struct{ node.Service }

func (idleService) Run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}

func TestSubmitDeletesTheIDThatItAbandons(t *testing.T) {
	c := startCluster(t)
	signer := fileid.NewSigner(testVolume, testSecret)
	abandoned, saved := signer.Sign(0, 1), signer.Sign(1, 1)
	c.a.plant(abandoned, []byte("other"))
	c.b.stop()

	service := gateway.WrapSubmit(idleService{}, []string{c.metadataAddress}, node.Environment{Auth: c.authority})
	t.Cleanup(func() { require.NoError(t, service.Run(t.Context())) }) // Closes its client.
	reply := httptest.NewRecorder()
	service.ServeHTTP(reply, httptest.NewRequest(http.MethodPost, "/submit", strings.NewReader("x")))
	c.readResponse(reply.Result(), nil).expect(http.StatusCreated, saved.String())
	c.waitUntil("the delete", func() bool { return c.c.manager.Get(testVolume).IsDeleted(abandoned.Key()) })
	c.c.get(saved).expectContent([]byte("x"))
}
