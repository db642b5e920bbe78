package s3

import (
	"bytes"
	"crypto/md5"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// TestCompactionKeepsExactlyTheNamedContent runs executions that have lost or leaked content in other stores.
func TestCompactionKeepsExactlyTheNamedContent(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{HasIndex: true, MetadataNodeCount: 3, ExtraArguments: []string{"--gateways=2", "--garbage-delay=1s"}})
	gateways := []*gatewayClient{newGatewayClient(t, c, 0), newGatewayClient(t, c, 1)}
	g := gateways[0]
	g.expectStatus(http.StatusOK, http.MethodPut, "/photos", nil)
	expected := map[string][]byte{"/photos/video": completeUploadBeforeKill(c, gateways), "/photos/contended": raceConditionalPuts(t, gateways)}
	for range 8 {
		expected["/photos/cat"] = generateContent(300_000)
		g.expectStatus(http.StatusOK, http.MethodPut, "/photos/cat", expected["/photos/cat"])
	}
	g.expectStatus(http.StatusOK, http.MethodPut, "/photos/cat", nil, "x-amz-copy-source", "photos/cat", "x-amz-metadata-directive", "REPLACE")
	expected["/photos/copy"] = generateContent(300_000)
	g.expectStatus(http.StatusOK, http.MethodPut, "/photos/source", expected["/photos/copy"])
	g.expectStatus(http.StatusOK, http.MethodPut, "/photos/copy", nil, "x-amz-copy-source", "photos/source")
	g.expectStatus(http.StatusNoContent, http.MethodDelete, "/photos/source", nil)

	cluster.WaitUntil(t, time.Minute, "each object has one file, and no other remains", func() bool { return countObjectFiles(t, c) == len(expected) })
	require.Empty(t, c.RunCommand("ls"), "the candidates of ls --except")
	c.RunCommand("admin", "compact")
	for target, content := range expected {
		require.True(t, bytes.Equal(content, gateways[1].expectStatus(http.StatusOK, http.MethodGet, target, nil)), "content of %s", target)
	}
	c.RunCommand("admin", "index", "audit")
}

// completeUploadBeforeKill aborts the upload after the restart of all index nodes, and returns its content.
func completeUploadBeforeKill(c *cluster.Cluster, gateways []*gatewayClient) []byte {
	g, part := gateways[0], generateContent(300_000)
	creation, err := g.SendRequest(g.t.Context(), http.MethodPost, "/photos/video?uploads", nil)
	require.NoError(g.t, err)
	upload := "/photos/video?uploadId=" + creation.GetElement("UploadId")
	g.expectStatus(http.StatusOK, http.MethodPut, upload+"&partNumber=1", part)
	g.expectStatus(http.StatusOK, http.MethodPost, upload,
		fmt.Appendf(nil, `<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"%x"</ETag></Part></CompleteMultipartUpload>`, md5.Sum(part)))
	cluster.Kill(c.IndexNodes...)
	cluster.Restart(c.IndexNodes...)
	gateways[1].expectStatus(http.StatusNotFound, http.MethodDelete, upload, nil)
	gateways[1].expectStatus(http.StatusNotFound, http.MethodPut, upload+"&partNumber=1", generateContent(1))
	return part
}

// raceConditionalPuts returns the content of the one that succeeds.
func raceConditionalPuts(t *testing.T, gateways []*gatewayClient) []byte {
	const putCount = 8
	var requests sync.WaitGroup
	contents, statuses := make([][]byte, putCount), make([]int, putCount)
	for index := range putCount {
		requests.Go(func() {
			contents[index] = generateContent(4096)
			response, err := gateways[index%len(gateways)].SendRequest(t.Context(), http.MethodPut, "/photos/contended", contents[index], "If-None-Match", "*")
			if assert.NoError(t, err) {
				statuses[index] = response.Status
			}
		})
	}
	requests.Wait()
	require.ElementsMatch(t, append(slices.Repeat([]int{http.StatusPreconditionFailed}, putCount-1), http.StatusOK), statuses)
	return contents[slices.Index(statuses, http.StatusOK)]
}

func countObjectFiles(t *testing.T, c *cluster.Cluster) (fileCount int) {
	var collections []struct {
		Name      string
		FileCount int
	}
	require.NoError(t, json.Unmarshal(c.RunCommand("admin", "collection", "list", "--json"), &collections))
	for _, collection := range collections {
		if collection.Name == protocol.ObjectCollection {
			fileCount += collection.FileCount
		}
	}
	return fileCount
}
