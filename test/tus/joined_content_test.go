package tus

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestResumptionWithOtherContentJoinsNoFile(t *testing.T) {
	t.Parallel()
	const firstContent, secondContent = "aaaaaaaa", "bbbbbbbb"
	g := gatewayClient{t, startCluster(t).Gateways[0]}
	target := g.createUpload("", len(firstContent))
	g.expectPatch(http.StatusNoContent, target, 0, []byte(firstContent[:4]))

	offset := g.describeUpload(target).getOffset()
	reply := g.sendRequest(http.MethodPatch, target, strings.NewReader(secondContent[offset:]), listPatchHeaders(offset)...)
	savedContent := secondContent // A refusal saves nothing.
	if reply.status == http.StatusNoContent {
		savedContent = string(g.expectStatus(http.StatusOK, http.MethodGet, "/"+reply.Get(fileIDHeader), nil).body)
	}
	knownbug.ExpectFailure(t, "A tus file can join two contents", `actual +: "aaaabbbb"`, func(t require.TestingT) {
		require.Equal(t, secondContent, savedContent)
	})
}
