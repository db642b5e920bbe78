package frontdoor

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	longUploadDuration = 125 * time.Second
	// faultDelay exceeds the lifetime of assigned ids. After it, only its uploads keep a full volume from being sealed.
	faultDelay          = 66 * time.Second
	metadataFaultLength = 4 * time.Second
	serverFaultLength   = 20 * time.Second
	smallVolumeSize     = 1 << 20
)

// TestLongUploadsSurviveOneFault runs one cluster for each fault.
func TestLongUploadsSurviveOneFault(t *testing.T) {
	network := cluster.NewNetwork(t)
	pauseNode := func(_ *longUploadRun, node *cluster.Node) func() {
		cluster.Pause(node)
		return func() { cluster.Resume(node) }
	}
	killNode := func(_ *longUploadRun, node *cluster.Node) func() {
		cluster.Kill(node)
		return func() { cluster.Restart(node) }
	}
	isolateNode := func(r *longUploadRun, node *cluster.Node) func() {
		others := slices.DeleteFunc(r.Nodes(), func(other *cluster.Node) bool { return other == node })
		return network.Partition([]*cluster.Node{node}, others)
	}
	for subnet, scenario := range []struct {
		name        string
		injectFault func(*longUploadRun)
	}{
		{"metadata pause", func(r *longUploadRun) { r.failMetadataNodes(pauseNode) }},
		{"metadata kill", func(r *longUploadRun) { r.failMetadataNodes(killNode) }},
		{"metadata partition", func(r *longUploadRun) { r.failMetadataNodes(isolateNode) }},
		{"server pause", func(r *longUploadRun) { r.failNode(pauseNode, r.target, serverFaultLength) }},
		{"server kill", func(r *longUploadRun) { cluster.Kill(r.target) }},
		{"server partition", func(r *longUploadRun) { r.failNode(isolateNode, r.target, serverFaultLength) }},
		{"disk failure", (*longUploadRun).failDisk},
		{"rolling restart", func(r *longUploadRun) { r.restartNodes(r.Nodes()) }},
		{"rolling restart of the servers", func(r *longUploadRun) { r.restartNodes(r.VolumeServers) }},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			d := wrapCluster(cluster.DeployInSubnet(t, cluster.BuildBinary(t), []string{"a", "b", "c", "d"}, subnet+1), "1GiB")
			for _, node := range d.MetadataNodes {
				addFlags(node, "--volume-size", fmt.Sprint(smallVolumeSize))
			}
			r := &longUploadRun{caller: d.start(t).connectDirectly(t), target: d.VolumeServers[0]}
			r.startUploads()
			r.waitForFullVolumes()
			time.Sleep(faultDelay)
			require.Subset(t, r.listDrainingVolumes(), r.volumeIDs, "a volume was sealed before the fault")
			require.Less(t, time.Since(r.uploads[0].startTime), longUploadDuration-serverFaultLength, "the uploads would end before the fault")
			scenario.injectFault(r)
			r.checkUploads()
		})
	}
}

// longUploadRun has each upload in a volume of its own, so that no other upload delays the seal.
type longUploadRun struct {
	caller
	// target is the volume server that fails. It has a replica of each of volumeIDs.
	target    *cluster.Node
	volumeIDs []string
	uploads   []*longUpload
	senders   sync.WaitGroup
}

// longUpload is a request body that yields content at a constant rate over longUploadDuration.
type longUpload struct {
	name, address, id, content string
	startTime                  time.Time
	offset                     int

	status int
	body   []byte
	err    error
}

func (u *longUpload) Read(buffer []byte) (int, error) {
	if u.offset == len(u.content) {
		return 0, io.EOF
	}
	count := copy(buffer[:min(len(buffer), len(u.content)/256)], u.content[u.offset:])
	u.offset += count
	time.Sleep(time.Until(u.startTime.Add(longUploadDuration * time.Duration(u.offset) / time.Duration(len(u.content)))))
	return count, nil
}

func (r *longUploadRun) startUploads() {
	video := makeContent(videoSize)
	gateway := r.gateway.URL("/")
	for _, upload := range []struct {
		name, content string
		isDirect      bool
		// replicaIndex selects the receiving server among the replicas in the order of their addresses. 0 is target.
		replicaIndex int
	}{
		{"video to the target", video, true, 0},
		{"video to another replica", video, true, 1},
		{"video through the gateway to the target", video, false, 0},
		{"video through the gateway to another replica", video, false, 1},
		{"photo through the gateway to the target", video[:photoSize], false, 0},
	} {
		f, addresses := r.assignUnusedVolume()
		// A gateway starts with the replica whose index is the key modulo the replica count.
		index := slices.IndexFunc(f.FIDs, func(text string) bool {
			id, err := fileid.Parse(text)
			require.NoError(r.t, err)
			return int(id.Key()%3) == upload.replicaIndex
		})
		baseURL := gateway
		if upload.isDirect {
			baseURL = r.scheme + addresses[upload.replicaIndex] + "/"
		}
		r.startUpload(upload.name, "PUT", baseURL+f.FIDs[index], f.Auth, upload.content)
		f.withID(f.FIDs[(index+1)%len(f.FIDs)]).put(video[:smallVolumeSize]).expect(201, "")
	}
	r.startUpload("video to the gateway's /submit", "POST", gateway+"submit", r.issueToken("assign"), video)
}

// assignUnusedVolume returns three consecutive ids and the sorted addresses of their replicas, and extends volumeIDs.
func (r *longUploadRun) assignUnusedVolume() (f file, addresses []string) {
	cluster.WaitUntil(r.t, waitTimeout, "an unused volume of the target is assigned", func() bool {
		response := r.send("GET", "/dir/assign?count=3", "", bearer(r.Token)...).expect(200, "")
		var assignment struct{ Replicas []fields }
		require.NoError(r.t, json.Unmarshal([]byte(response.body), &assignment))
		f = file{r.caller, response.decode()}
		addresses = []string{f.URL}
		for _, replica := range assignment.Replicas {
			addresses = append(addresses, replica.URL)
		}
		slices.Sort(addresses)
		volumeID, _, _ := strings.Cut(f.FID, ",")
		if addresses[0] != r.target.Address || slices.Contains(r.volumeIDs, volumeID) {
			return false
		}
		r.volumeIDs = append(r.volumeIDs, volumeID)
		return true
	})
	return f, addresses
}

func (r *longUploadRun) startUpload(name, method, url, token, content string) {
	upload := &longUpload{name: name, content: content, startTime: time.Now()}
	request, err := http.NewRequestWithContext(r.t.Context(), method, url, upload)
	require.NoError(r.t, err)
	request.ContentLength, upload.address, upload.id = int64(len(content)), request.URL.Host, request.URL.Path[1:]
	request.Header.Set("Authorization", "Bearer "+token)
	r.uploads = append(r.uploads, upload)
	r.senders.Go(func() {
		response, err := r.http.Do(request)
		if upload.err = err; err == nil {
			defer response.Body.Close()
			upload.status = response.StatusCode
			upload.body, upload.err = io.ReadAll(response.Body)
		}
	})
}

func (r *longUploadRun) listDrainingVolumes() (volumeIDs []string) {
	var listing struct {
		Volumes []struct {
			ID    json.Number
			State string
		}
	}
	require.NoError(r.t, json.Unmarshal(r.RunCommand("admin", "volumes", "--json"), &listing))
	for _, volume := range listing.Volumes {
		if strings.HasSuffix(volume.State, "DRAINING") {
			volumeIDs = append(volumeIDs, volume.ID.String())
		}
	}
	return volumeIDs
}

func (r *longUploadRun) waitForFullVolumes() {
	for _, volumeID := range r.volumeIDs {
		cluster.WaitUntil(r.t, waitTimeout, "volume "+volumeID+" is full", func() bool { return slices.Contains(r.listDrainingVolumes(), volumeID) })
	}
}

type nodeFault func(*longUploadRun, *cluster.Node) (heal func())

func (r *longUploadRun) failNode(fault nodeFault, node *cluster.Node, duration time.Duration) {
	heal := fault(r, node)
	time.Sleep(duration)
	heal()
	cluster.WaitUntilReady(node)
}

// failMetadataNodes fails one node after another, because the one that plans seals is not known.
func (r *longUploadRun) failMetadataNodes(fault nodeFault) {
	for _, node := range r.MetadataNodes {
		r.failNode(fault, node, metadataFaultLength)
		time.Sleep(metadataFaultLength / 2)
	}
}

func (r *longUploadRun) failDisk() {
	require.NoError(r.t, os.Rename(r.target.DataDirectory, r.target.DataDirectory+".failed"))
	require.NoError(r.t, os.RemoveAll(r.target.DataDirectory+".failed"))
	cluster.WaitUntil(r.t, waitTimeout, "the status shows the failure", func() bool { return !r.isHealthy() })
}

// restartNodes follows docs/runbooks.md. The shutdown of target lasts until the uploads end.
func (r *longUploadRun) restartNodes(nodes []*cluster.Node) {
	for _, node := range nodes {
		if node == r.target {
			require.Less(r.t, time.Since(r.uploads[0].startTime), longUploadDuration, "the uploads ended before the restart")
		}
		cluster.Stop(node)
		cluster.Restart(node)
		cluster.WaitUntil(r.t, waitTimeout, "the cluster is healthy", r.isHealthy)
	}
}

func (r *longUploadRun) isHealthy() bool { return r.NewCommand("status", "--check").Run() == nil }

func (r *longUploadRun) checkUploads() {
	r.senders.Wait()
	r.RequireNoCrash()
	for _, upload := range r.uploads {
		if upload.address == r.target.Address && !r.target.IsRunning() {
			assert.Error(r.t, upload.err, upload.name)
		} else if assert.NoError(r.t, upload.err, upload.name) && assert.Equal(r.t, http.StatusCreated, upload.status, "%s: %s", upload.name, upload.body) {
			saved := reply{t: r.t, body: string(upload.body)}.decode()
			r.connectToGateway(r.t).send("GET", "/"+cmp.Or(saved.FID, upload.id), "").expectContent(200, upload.content)
		}
	}
}
