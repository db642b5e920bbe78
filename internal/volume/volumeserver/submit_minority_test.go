package volumeserver

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/gateway"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

func TestSubmitAtAMetadataNodeNeedsItsOwnMajority(t *testing.T) {
	c := startCluster(t)
	for expectedStatus, majorityErr := range map[int]error{http.StatusCreated: nil, http.StatusServiceUnavailable: context.DeadlineExceeded} {
		checkMajority := func(context.Context) error { return majorityErr }
		service := gateway.WrapMetadataSubmit(idleService{}, checkMajority, []string{c.metadataAddress}, node.Environment{Auth: c.authority})
		t.Cleanup(func() { require.NoError(t, service.Run(t.Context())) }) // Closes its client.
		reply := httptest.NewRecorder()
		service.ServeHTTP(reply, httptest.NewRequest(http.MethodPost, "/submit", strings.NewReader("x")))
		require.Equal(t, expectedStatus, reply.Code, reply.Body.String())
	}
}
