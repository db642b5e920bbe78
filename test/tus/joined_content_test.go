package tus

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestOnlyAResendOfTheStoredBytesMayResume(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	first, second := gatewayClient{t, c.Gateways[0]}, gatewayClient{t, c.Gateways[1]}
	const size, storedSize = 100_000, 50_000
	content := generateContent(size)
	other := slices.Clone(content)
	other[storedSize-1]++

	target := first.createUpload("", size)
	checkResends := func() {
		for _, offset := range []int{0, 10_000} {
			second.expectPatch(http.StatusConflict, target, offset, content[offset:])
			second.expectPatch(http.StatusBadRequest, target, offset, other[offset:])
		}
		// The status must not reveal single bytes.
		second.expectPatch(http.StatusConflict, target, storedSize-1, other[storedSize-1:storedSize])
	}
	first.expectPatch(http.StatusNoContent, target, 0, content[:storedSize])
	checkResends()
	fileID := first.expectPatch(http.StatusNoContent, target, storedSize, content[storedSize:]).Get(fileIDHeader)
	checkResends()
	first.expectContent(fileID, content)

	for expectedStatus, overtaken := range map[int][]byte{http.StatusConflict: content, http.StatusBadRequest: other} {
		target := first.createUpload("", size)
		connection, err := net.Dial("tcp", second.node.Address)
		require.NoError(t, err)
		defer connection.Close()
		_, err = fmt.Fprintf(connection, "PATCH %s HTTP/1.1\r\nHost: a\r\nTus-Resumable: 1.0.0\r\nUpload-Offset: 0\r\n"+
			"Content-Type: %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n", target, chunkType, size)
		require.NoError(t, err)
		reader := bufio.NewReader(connection)
		expectResponse := func(status int) {
			response, err := http.ReadResponse(reader, nil)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, status, response.StatusCode)
		}
		expectResponse(http.StatusContinue) // The gateway has accepted the offset.
		first.expectPatch(http.StatusNoContent, target, 0, content[:storedSize])
		_, err = connection.Write(overtaken)
		require.NoError(t, err)
		expectResponse(expectedStatus)
		first.expectContent(first.expectPatch(http.StatusNoContent, target, storedSize, content[storedSize:]).Get(fileIDHeader), content)
	}
}

func TestResendThatCannotBeComparedDoesNotResume(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	g := gatewayClient{t, c.Gateways[0]}
	const size, storedSize = 100_000, 50_000
	content := generateContent(size)
	target := g.createUpload("", size)
	g.expectPatch(http.StatusNoContent, target, 0, content[:storedSize])

	cluster.Kill(g.node)
	g.node.Command = append(g.node.Command, "--retry-timeout", "3s")
	cluster.Restart(g.node)
	cluster.Kill(c.VolumeServers...)
	g.expectPatch(http.StatusBadRequest, target, 0, generateContent(size))
	require.Equal(t, storedSize, g.describeUpload(target).getOffset())
}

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
