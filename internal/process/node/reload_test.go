package node

import (
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestReloadReplacesTheAuthorityOfOutgoingConnections(t *testing.T) {
	config, _ := newSecureConfig(t)
	peerConfig, _ := newSecureConfig(t)
	n, peer := startNode(t, config), startNode(t, peerConfig)
	callPeer := func(address string) error {
		_, err := testProcedures[rpc.RoleNode].Call(t.Context(), n.environment.Peers.Client(address), &rpc.Bytes{})
		return err
	}
	fetchHealth := func() error {
		response, err := n.environment.HTTP.Get(peer.url + "/healthz")
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	require.ErrorContains(t, callPeer(peerConfig.Address), "unknown authority")
	require.ErrorContains(t, fetchHealth(), "unknown authority")

	for source, target := range map[string]string{peerConfig.CAFile: config.CAFile, peerConfig.CertFile: config.CertFile, peerConfig.KeyFile: config.KeyFile} {
		require.NoError(t, os.Rename(source, target))
	}
	n.reload <- syscall.SIGHUP
	require.Eventually(t, func() bool { return callPeer(peerConfig.Address) == nil }, waitTimeout, pollInterval)
	require.NoError(t, fetchHealth())
	require.ErrorContains(t, callPeer(strings.Replace(peerConfig.Address, "127.0.0.1", "localhost", 1)), "not localhost")
}

func TestNodeExportsTheExpiryOfItsCredentials(t *testing.T) {
	config, _ := newSecureConfig(t)
	n := startNode(t, config)
	n.client.Transport.(*http.Transport).TLSClientConfig.ServerName = auth.SharedNodeName
	tokenExpiry := time.Now().Add(time.Hour)
	require.Equal(t, http.StatusOK, n.getStatus(t, "/metrics", n.environment.Auth.IssueToken(auth.ScopeMonitor, tokenExpiry)))

	families, err := n.environment.Gatherer.Gather()
	require.NoError(t, err)
	gauges := map[string]float64{}
	for _, family := range families {
		gauges[family.GetName()] = family.Metric[0].GetGauge().GetValue()
	}
	require.EqualValues(t, tokenExpiry.Unix(), gauges["smalti_token_expiry_timestamp_seconds"])
	require.InDelta(t, time.Now().Add(2*365*24*time.Hour).Unix(), gauges["smalti_certificate_expiry_timestamp_seconds"], 3600)
}

func TestReplacedCredentialsLoadWithoutASignal(t *testing.T) {
	t.Parallel()
	config, _ := newSecureConfig(t)
	renewed, _ := newSecureConfig(t)
	n := startNode(t, config)
	for source, target := range map[string]string{renewed.CAFile: config.CAFile, renewed.CertFile: config.CertFile, renewed.KeyFile: config.KeyFile} {
		require.NoError(t, os.Rename(source, target))
	}
	n.client.Transport.(*http.Transport).TLSClientConfig = newClientTLS(t, config)
	require.Eventually(t, func() bool {
		response, err := n.client.Get(n.url + "/healthz")
		return err == nil && response.Body.Close() == nil
	}, waitTimeout, 100*time.Millisecond)
}
