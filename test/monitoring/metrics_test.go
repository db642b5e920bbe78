package monitoring

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	alertsPath    = "../../packaging/alerts.yml"
	dashboardPath = "../../packaging/dashboard.json"
)

// These exist only with credentials. The tests of package node cover them.
var credentialMetrics = []string{"smalti_certificate_expiry_timestamp_seconds", "smalti_token_expiry_timestamp_seconds"}

func fetchText(t *testing.T, url string) string {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(text)
}

func TestAlertsAndDashboardUseMetricsThatNodesExport(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 1, VolumeServerCount: 3, HasIndex: true})
	gatewayURL := startGateway(t, c)
	var exported string
	for _, url := range []string{c.VolumeServers[0].URL(""), gatewayURL, c.MetadataNodes[0].URL(""), c.IndexNodes[0].URL("")} {
		fetchText(t, url+"/1,invalid") // A counter of failures has no series before the first.
		exported += fetchText(t, url+"/metrics")
	}
	for _, path := range []string{alertsPath, dashboardPath} {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		names := regexp.MustCompile(`smalti_\w+`).FindAllString(string(text), -1)
		require.NotEmpty(t, names)
		for _, name := range names {
			isExported := regexp.MustCompile(`(?m)^` + name + `[{ ]`).MatchString(exported)
			assert.True(t, isExported || slices.Contains(credentialMetrics, name), "%s uses %s, which no node exports", path, name)
		}
	}
}

func startGateway(t *testing.T, c *cluster.Cluster) (url string) {
	address := fmt.Sprint("127.0.0.1:", cluster.ReservePorts(t, 1))
	gateway := c.NewCommand("gateway", "--listen", address)
	require.NoError(t, gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() }) // The end of the test's context kills it.
	waitUntilListening(t, address)
	return "http://" + address
}

func waitUntilListening(t *testing.T, address string) {
	cluster.WaitUntil(t, waitTimeout, address+" listens", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
}
