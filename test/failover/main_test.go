// Package failover tests the failures of a metadata tier that stores of this
// kind are known for, on real processes under a verified load.
//
// By default the scenarios are short and check only the answers. "make
// test-failover" runs them at full size, and also checks the limits of one second.
package failover

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/faults"
)

const waitTimeout = 30 * time.Second

var (
	isFullSize = os.Getenv("SMALTI_TEST_FULL") != ""
	httpClient = &http.Client{Timeout: waitTimeout}
)

func TestMain(m *testing.M) { os.Exit(cluster.RunInNamespaces(m)) }

func chooseSize[T any](short, full T) T {
	if isFullSize {
		return full
	}
	return short
}

func finishRun(t *testing.T, run *faults.Run) {
	t.Helper()
	if report := run.Finish(); isFullSize {
		require.Empty(t, report.ListViolations())
	}
}

// reply is the union of a metadata node's JSON replies.
type reply struct {
	Status    int    `json:"-"`
	FileID    string `json:"fid"`
	URL       string
	Replicas  []httpapi.Location
	Locations []httpapi.Location
	Error     string

	MaxVolumeID uint32
	WALBytes    int64
	Topology    struct {
		DataCenters []struct {
			Racks []struct{ DataNodes []dataNode }
		}
	}
}

type dataNode struct {
	URL       string
	Volumes   int
	Reachable bool
}

// getReply returns the status 0 if the node does not accept the connection.
func getReply(t *testing.T, node *cluster.Node, path string) (result reply) {
	t.Helper()
	response, err := httpClient.Get(node.URL(path))
	if err != nil {
		return reply{Error: err.Error()}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(body, &result), "GET %s: %s", path, body)
	result.Status = response.StatusCode
	return result
}

// waitForSuccess repeats a request until it succeeds. Every other answer must be retryable.
func waitForSuccess(t *testing.T, node *cluster.Node, path string) (result reply) {
	t.Helper()
	cluster.WaitUntil(t, waitTimeout, "GET "+path+" succeeds at "+node.Name(), func() bool {
		result = getReply(t, node, path)
		require.Contains(t, []int{0, http.StatusOK, http.StatusServiceUnavailable}, result.Status, result.Error)
		return result.Status == http.StatusOK
	})
	return result
}

func listDataNodes(t *testing.T, node *cluster.Node) (dataNodes []dataNode) {
	t.Helper()
	for _, rack := range waitForSuccess(t, node, "/dir/status").Topology.DataCenters[0].Racks {
		dataNodes = append(dataNodes, rack.DataNodes...)
	}
	return dataNodes
}
