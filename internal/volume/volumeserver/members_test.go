package volumeserver

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/gateway"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

// listingService is a node that has learned other metadata addresses than it was configured with.
type listingService struct {
	idleService
	addresses []string
}

func (s listingService) ListMetadataAddresses() []string { return s.addresses }

func TestSubmitUsesTheLearnedMetadataNodes(t *testing.T) {
	c := startCluster(t)
	service := gateway.WrapSubmit(listingService{addresses: c.a.ListMetadataAddresses()}, []string{"127.0.0.1:0"}, node.Environment{Auth: c.authority})
	t.Cleanup(func() { require.NoError(t, service.Run(t.Context())) }) // Closes its client.
	reply := httptest.NewRecorder()
	service.ServeHTTP(reply, httptest.NewRequest(http.MethodPost, "/submit", strings.NewReader("x")))
	c.readResponse(reply.Result(), nil).expect(http.StatusCreated, "")
}
