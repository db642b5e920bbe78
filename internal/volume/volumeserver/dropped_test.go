package volumeserver

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestUploadIsNotReportedDeletedBeforeTheServerLearnsOfADrop(t *testing.T) {
	c := startCluster(t)
	c.save([]byte(sampleText))
	first, second := c.assign(), c.assign()
	c.metadata.update(func() {
		// Without a new epoch, the feed does not report the drop.
		c.metadata.volume = &protocol.Volume{Id: testVolume, Epoch: c.metadata.volume.Epoch}
		c.metadata.deleteKey(first.Key())
		c.metadata.deleteKey(second.Key())
	})
	c.a.put(first, nil).expect(http.StatusServiceUnavailable, `"code":"sealed"`)
	require.Equal(t, rpc.Sealed, rpc.CodeOf(<-c.a.startPut(second, nil)))
}
