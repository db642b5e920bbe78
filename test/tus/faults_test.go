package tus

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// maxRepeatedSize is what three faults may add to the bytes that a client sends, whatever the size of its video.
const maxRepeatedSize = 30_000_000

var (
	videoSize          = flag.Int("video-size", 60_000_000, "bytes of the video whose upload is interrupted")
	waitsForCollection = flag.Bool("wait-for-collection", false, "require that the index deletes all parts and unused copies, which takes up to a minute")
)

func TestUploads(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for _, check := range []struct {
		name string
		run  func(t *testing.T, first, second gatewayClient)
	}{
		{"resumption", checkResumption},
		{"refusals", func(t *testing.T, first, _ gatewayClient) { checkRefusals(t, first) }},
		{"collections", func(t *testing.T, first, second gatewayClient) { checkCollections(t, c, first, second) }},
		{"deleted file", func(t *testing.T, first, second gatewayClient) { checkDeletedFile(t, c, first, second) }},
		{"orphans", func(t *testing.T, first, _ gatewayClient) { checkOrphans(t, c, first) }},
		{"ignored headers", checkIgnoredHeaders},
		{"excess bytes", checkExcessBytes},
		{"class of an assign", func(t *testing.T, first, _ gatewayClient) { checkClassOfAssign(t, c, first) }},
		{"video", checkInterruptedVideo},
	} {
		t.Run(check.name, func(t *testing.T) { check.run(t, gatewayClient{t, c.Gateways[0]}, gatewayClient{t, c.Gateways[1]}) })
	}
}

// checkInterruptedVideo resumes at the other gateway, without a delay, after a reset, a silent loss of the link, and a kill.
func checkInterruptedVideo(t *testing.T, first, second gatewayClient) {
	video, gateways := generateContent(*videoSize), []gatewayClient{first, second}
	faults := []func(*net.TCPConn, gatewayClient){
		func(conn *net.TCPConn, _ gatewayClient) { assert.NoError(t, conn.SetLinger(0), conn.Close()) },
		func(*net.TCPConn, gatewayClient) {},
		func(_ *net.TCPConn, g gatewayClient) {
			cluster.Kill(g.node)
			cluster.Restart(g.node)
		},
	}
	target, sentSize, faultCount := first.createUpload("", len(video)), 0, 0
	for attemptIndex := 0; ; attemptIndex++ {
		require.Less(t, attemptIndex, 20, "number of attempts")
		g := gateways[attemptIndex%2]
		described := g.describeUpload(target)
		offset, end := described.getOffset(), len(video)
		if offset == end {
			g.expectContent(described.Get(fileIDHeader), video)
			break
		} else if faultCount < len(faults) {
			end = len(video) / 10 * 3 * (faultCount + 1)
		}
		conn, err := net.Dial("tcp", g.node.Address)
		require.NoError(t, err)
		defer conn.Close()
		header := fmt.Sprintf("PATCH %s HTTP/1.1\r\nHost: gateway\r\nConnection: close\r\nTus-Resumable: 1.0.0\r\nContent-Type: %s\r\nUpload-Offset: %d\r\nContent-Length: %d\r\n\r\n",
			target, chunkType, offset, len(video)-offset)
		count, isRefused := sendUntilResponse(conn, header, video[offset:end], end == len(video))
		t.Logf("sent %d bytes from offset %d", count, offset)
		if sentSize += count; !isRefused && faultCount < len(faults) {
			faults[faultCount](conn.(*net.TCPConn), g)
			faultCount++
		}
	}
	t.Logf("sent %d bytes for a video of %d", sentSize, len(video))
	require.Equal(t, len(faults), faultCount)
	require.LessOrEqual(t, sentSize, len(video)+maxRepeatedSize)
}

// sendUntilResponse stops sending when a response arrives, as an HTTP client does.
func sendUntilResponse(conn net.Conn, header string, body []byte, waitsForResponse bool) (sentSize int, hasResponse bool) {
	responded := make(chan struct{})
	go func() {
		defer close(responded)
		_, _ = conn.Read(make([]byte, 1))
		_ = conn.SetWriteDeadline(time.Now())
	}()
	count, err := io.Copy(conn, io.MultiReader(strings.NewReader(header), bytes.NewReader(body)))
	if waitsForResponse {
		<-responded
	}
	return int(count), err != nil || waitsForResponse
}

func TestRacesKillsAndExpiry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--garbage-delay=1s", "--upload-expiry=10s")
	first, second, index := gatewayClient{t, c.Gateways[0]}, gatewayClient{t, c.Gateways[1]}, connectToIndex(t, c)
	abandoned := first.createUpload("", 2)
	first.expectPatch(http.StatusNoContent, abandoned, 0, []byte("a"))
	var expectedIDs []string
	for range 5 {
		expectedIDs = append(expectedIDs, raceGateways(t, first, second))
	}
	for attemptCount, isInterrupted := 0, false; !isInterrupted; attemptCount++ {
		require.Less(t, attemptCount, 10, "no kill has interrupted a copy")
		var fileID string
		fileID, isInterrupted = killDuringCopy(t, index, first, second)
		expectedIDs = append(expectedIDs, fileID)
	}
	cluster.WaitUntil(t, time.Minute, "the abandoned upload has expired", func() bool {
		return second.sendRequest(http.MethodHead, abandoned, nil).status == http.StatusNotFound
	})
	if !*waitsForCollection {
		return
	}
	cluster.WaitUntil(t, 3*time.Minute, "only the finished files remain", func() bool {
		return countParts(t, c) == 0 && len(strings.Fields(string(c.RunCommand("ls")))) == len(expectedIDs)
	})
	require.ElementsMatch(t, expectedIDs, strings.Fields(string(c.RunCommand("ls"))))
	c.RunCommand("admin", "index", "audit")
}

// raceGateways sends different content to both gateways, and returns the one file id.
func raceGateways(t *testing.T, gateways ...gatewayClient) string {
	const size = 1 << 20
	target := gateways[0].createUpload("", size)
	var (
		contents, replies = [2][]byte{generateContent(size), generateContent(size)}, [2]response{}
		observedIDs       [2]string
		requests          sync.WaitGroup
	)
	for index, g := range gateways {
		requests.Go(func() {
			replies[index] = g.sendRequest(http.MethodPatch, target, bytes.NewReader(contents[index]), listPatchHeaders(0)...)
			// The loser's HEAD races with the winner's copy.
			observedIDs[index] = g.sendRequest(http.MethodHead, target, nil).Get(fileIDHeader)
		})
	}
	requests.Wait()
	winner := 0
	if replies[1].status == http.StatusNoContent {
		winner = 1
	}
	require.Equal(t, http.StatusNoContent, replies[winner].status, "%s", replies[winner].body)
	require.Contains(t, []int{http.StatusBadRequest, 0}, replies[1-winner].status, "%s", replies[1-winner].body) // A refusal can reset the connection.
	fileID := replies[winner].Get(fileIDHeader)
	require.Equal(t, [2]string{fileID, fileID}, observedIDs)
	gateways[0].expectContent(fileID, contents[winner])
	return fileID
}

// killDuringCopy kills the first gateway once the index has all parts, and completes the upload with a HEAD at the second.
func killDuringCopy(t *testing.T, index indexClient, first, second gatewayClient) (fileID string, isInterrupted bool) {
	content := generateContent(32 << 20)
	target := first.createUpload("", len(content))
	var patch sync.WaitGroup
	patch.Go(func() { first.sendRequest(http.MethodPatch, target, bytes.NewReader(content), listPatchHeaders(0)...) })
	for deadline := time.Now().Add(time.Minute); index.readUpload(target).Offset < uint64(len(content)); {
		require.True(t, time.Now().Before(deadline), "the parts were not saved")
	}
	time.Sleep(20 * time.Millisecond) // The copy has claimed its id by then.
	cluster.Kill(first.node)
	patch.Wait()
	isInterrupted = index.readUpload(target).Phase == schema.Upload_OPEN
	described := second.describeUpload(target)
	require.Equal(t, len(content), described.getOffset())
	second.expectContent(described.Get(fileIDHeader), content)
	cluster.Restart(first.node)
	return described.Get(fileIDHeader), isInterrupted
}

func countParts(t *testing.T, c *cluster.Cluster) int {
	var collections []struct {
		Name      string
		FileCount int
	}
	require.NoError(t, json.Unmarshal(c.RunCommand("admin", "collection", "list", "--json"), &collections))
	for _, collection := range collections {
		if collection.Name == protocol.UploadCollection {
			return collection.FileCount
		}
	}
	require.FailNow(t, "the list lacks the collection of parts", "%v", collections)
	return 0
}
