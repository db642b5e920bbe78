package fencing

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/gateway"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/process/node"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// downloadPrivateFile reads a file through a gateway, whose connections to the volume servers are reset after 20 s.
func (c *cluster) downloadPrivateFile(tokenLifetime time.Duration, gatewayToken string) error {
	const gatewayAddress, fileSize, receiveWindowBytes = "gateway:1", 4 << 20, 64 << 10
	readKey := collection.GenerateReadKey()
	_, err := protocol.ConfigureCollection.Call(c.t.Context(), c.admin,
		&protocol.ConfigureCollectionRequest{Name: "private", Creates: true, IsPrivate: true, ReadKey: readKey})
	require.NoError(c.t, err)
	var assignment struct{ FID string }
	_, reply := c.send(http.MethodGet, c.metadataAddresses[0], "dir/assign?collection=private", "")
	require.NoError(c.t, json.Unmarshal([]byte(reply), &assignment))
	id, err := fileid.Parse(assignment.FID)
	require.NoError(c.t, err, reply)
	c.sendToAny(http.StatusCreated, http.MethodPut, assignment.FID, strings.Repeat("x", fileSize))

	upstream, caller := c.network.listen(c.newAddress()), c.network.listen(c.newAddress())
	for _, host := range []*endpoint{upstream, caller} {
		host.SetReceiveWindow(receiveWindowBytes)
		c.t.Cleanup(func() { _ = host.Close() })
	}
	c.startProcess(gatewayAddress, func(environment node.Environment) (node.Service, error) {
		environment.SourceAddress = upstream.Endpoint
		clientConfig := client.Config{Addresses: c.metadataAddresses, Token: gatewayToken, SpoolLimit: -1}
		return gateway.New(gateway.Config{Client: clientConfig, Address: gatewayAddress, MemoryLimit: 64 << 20}, environment)
	})
	token := collection.SignReadToken(readKey, collection.ReadClaims{ID: id, ExpiresAt: time.Now().Add(tokenLifetime)})
	httpClient := caller.NewHTTPClient()
	httpClient.Timeout = 5 * time.Minute
	response, err := httpClient.Get("http://" + gatewayAddress + "/" + assignment.FID + "?jwt=" + token)
	require.NoError(c.t, err)
	defer response.Body.Close()
	require.Equal(c.t, http.StatusOK, response.StatusCode)
	for range 20 {
		time.Sleep(time.Second)
		_, err = io.CopyN(io.Discard, response.Body, receiveWindowBytes)
		require.NoError(c.t, err)
	}
	c.network.closeConnections(upstream)
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

func TestGatewayResumesAPrivateDownload(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) { require.NoError(c.t, c.downloadPrivateFile(time.Hour, "")) })
}

func TestGatewayResumesAPrivateDownloadAfterItsTokenHasExpired(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) { require.NoError(c.t, c.downloadPrivateFile(5*time.Second, "")) })
}

func TestGatewayWithoutAnAPITokenResumesAPrivateDownload(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) { require.NoError(c.t, c.downloadPrivateFile(time.Hour, assignToken)) })
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		err := c.downloadPrivateFile(5*time.Second, assignToken)
		knownbug.ExpectFailure(c.t, "A gateway cannot resume a private download after its token has expired", "unexpected EOF", func(t require.TestingT) {
			require.NoError(t, err)
		})
	})
}
