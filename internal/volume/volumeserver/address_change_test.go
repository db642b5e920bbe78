package volumeserver

import (
	"net"
	"net/http/httptest"
	"testing"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// changeAddress leaves nothing that answers at the server's old address.
func (s *testServer) changeAddress() {
	httpServer := httptest.NewServer(*s.handler.Swap(nil))
	s.cluster.t.Cleanup(httpServer.Close)
	for socket := range s.sockets.Range {
		_ = socket.(net.Conn).Close()
	}
	metadata := s.cluster.metadata
	metadata.update(func() {
		metadata.changeVolume(func(volume *protocol.Volume) {
			for _, member := range volume.Replicas {
				if member.Location.Address == s.address {
					member.Location.Address = httpServer.Listener.Addr().String()
				}
			}
		})
	})
}

func TestVideoFollowsAReplicaToItsNewAddress(t *testing.T) {
	c := startCluster(t)
	upload := c.beginStream(3)
	upload.sendExtents(1, c.a, c.b, c.c)
	c.b.changeAddress()
	c.a.synchronize()
	c.c.stop()
	upload.finish()
	c.a.get(upload.id).expectContent(upload.content)
}
