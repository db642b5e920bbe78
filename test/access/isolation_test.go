package access

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestTokensReachNoOtherOwnersFiles(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	checkReservedCollections(s)
	checkConditionsOfForbiddenDelete(s)
}

func checkReservedCollections(s *site) {
	for scope, names := range map[string][]string{
		"assign": {protocol.IndexCollection, protocol.ObjectCollection, protocol.UploadCollection},
		"api":    {protocol.IndexCollection},
		"admin":  {protocol.IndexCollection},
	} {
		store := s.newClient(s.createToken(scope, "--scope", scope))
		for _, name := range names {
			_, err := store.WithCollection(name).Upload(s.t.Context(), strings.NewReader("a"), client.Attributes{})
			require.ErrorIs(s.t, err, client.ErrUnauthorized, "scope %s, collection %s", scope, name)
		}
	}
}

func checkConditionsOfForbiddenDelete(s *site) {
	id := s.uploadFile("albums")
	foreign, own := s.createToken("stories-app", "--collection", "stories"), s.createToken("albums-app", "--collection", "albums")
	for _, node := range s.listEntryNodes() {
		s.requireStatus(http.StatusForbidden, foreign, "DELETE", node.URL("/"+id), "If-Match", `"00000000"`)
		s.requireStatus(http.StatusPreconditionFailed, own, "DELETE", node.URL("/"+id), "If-Match", `"00000000"`)
	}
}
