// Package disaster tests the loss and the restore of a majority of the metadata disks, on real processes.
package disaster

import (
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const waitTimeout = 2 * time.Minute

// site is a cluster, and what it has acknowledged. The content of a file is its id.
type site struct {
	*cluster.Cluster
	t *testing.T

	mutex sync.Mutex
	// statuses has 200 for a saved file, and 404 for a deleted one.
	statuses map[string]int
	assigned map[uint64]bool
}

func startSite(t *testing.T, options cluster.Options) *site {
	t.Parallel()
	return &site{Cluster: cluster.Start(t, options), t: t, statuses: map[string]int{}, assigned: map[uint64]bool{}}
}

func (s *site) waitForAnswer(method, url string) (status int, content string) {
	s.t.Helper()
	cluster.WaitUntil(s.t, waitTimeout, method+" "+url+" is answered", func() bool {
		status, content = cluster.SendRequest(method, url, nil, "")
		return status != 0 && status != http.StatusServiceUnavailable
	})
	return status, content
}

func (s *site) setStatus(id string, status int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.statuses[id] = status
}

// trySave returns "" if the assign or the upload fails. It is safe for concurrent use.
func (s *site) trySave(node *cluster.Node) (id string) {
	var assigned struct{ FID, URL string }
	if status, body := cluster.SendRequest(http.MethodGet, node.URL("/dir/assign"), nil, ""); status != http.StatusOK || json.Unmarshal([]byte(body), &assigned) != nil {
		return ""
	}
	parsed, err := fileid.Parse(assigned.FID)
	assert.NoError(s.t, err)
	key := protocol.PackFile(parsed.Volume, parsed.Key())
	s.mutex.Lock()
	assert.False(s.t, s.assigned[key], "the key of %s was issued twice", assigned.FID)
	s.assigned[key] = true
	s.mutex.Unlock()
	if status, _ := cluster.SendRequest(http.MethodPut, "http://"+assigned.URL+"/"+assigned.FID, nil, assigned.FID); status != http.StatusCreated {
		return ""
	}
	s.setStatus(assigned.FID, http.StatusOK)
	return assigned.FID
}

// assignBatch returns ids of one volume.
func (s *site) assignBatch(node *cluster.Node, idCount int) []string {
	s.t.Helper()
	var assigned struct{ FIDs []string }
	_, body := s.waitForAnswer(http.MethodGet, node.URL("/dir/assign?count="+strconv.Itoa(idCount)))
	require.NoError(s.t, json.Unmarshal([]byte(body), &assigned))
	require.Len(s.t, assigned.FIDs, idCount, body)
	return assigned.FIDs
}

func (s *site) putFile(server *cluster.Node, id string) {
	s.t.Helper()
	cluster.WaitUntil(s.t, waitTimeout, id+" is saved", func() bool {
		status, _ := cluster.SendRequest(http.MethodPut, server.URL("/"+id), nil, id)
		return status == http.StatusCreated
	})
	s.setStatus(id, http.StatusOK)
}

func (s *site) saveFiles(fileCount int) (ids []string) {
	s.t.Helper()
	for len(ids) < fileCount {
		cluster.WaitUntil(s.t, waitTimeout, "an upload succeeds", func() bool {
			id := s.trySave(s.MetadataNodes[0])
			if id != "" {
				ids = append(ids, id)
			}
			return id != ""
		})
	}
	return ids
}

func (s *site) deleteFiles(ids []string) {
	s.t.Helper()
	for _, id := range ids {
		status, body := s.waitForAnswer(http.MethodDelete, s.MetadataNodes[0].URL("/"+id))
		require.Equal(s.t, http.StatusAccepted, status, body)
		s.setStatus(id, http.StatusNotFound)
	}
}

func listVolumes(ids []string) map[string]bool {
	volumes := map[string]bool{}
	for _, id := range ids {
		volume, _, _ := strings.Cut(id, ",")
		volumes[volume] = true
	}
	return volumes
}

// sealAndCompact makes the replicas of the files' volumes erase all that they may.
func (s *site) sealAndCompact(ids []string) {
	s.t.Helper()
	for volume := range listVolumes(ids) {
		s.RunCommand("admin", "seal", volume, "--immediate")
	}
	s.waitUntilHealthy()
	s.RunCommand("admin", "compact", "--min-garbage", "0")
}

func (s *site) waitUntilHealthy() {
	s.t.Helper()
	var output []byte
	defer func() {
		if s.t.Failed() {
			s.t.Logf("%s", output)
		}
	}()
	cluster.WaitUntil(s.t, waitTimeout, "status --check passes", func() bool {
		time.Sleep(250 * time.Millisecond)
		var err error
		output, err = s.NewCommand("status", "--check").CombinedOutput()
		return err == nil
	})
}

// requireFiles reads every file through every running volume server.
func (s *site) requireFiles() {
	s.t.Helper()
	for id, expected := range s.statuses {
		for _, server := range s.VolumeServers {
			if !server.IsRunning() {
				continue
			}
			status, content := s.waitForAnswer(http.MethodGet, server.URL("/"+id))
			require.Equal(s.t, expected, status, "%s at %s: %s", id, server.Name(), content)
			require.True(s.t, status != http.StatusOK || content == id, "%s has the content %q", id, content)
		}
	}
}

// requireHalt waits until the nodes give reason. Until then, no answer may contradict an acknowledgment.
func (s *site) requireHalt(reason string, nodes ...*cluster.Node) {
	s.t.Helper()
	for _, node := range nodes {
		cluster.WaitUntil(s.t, waitTimeout, node.Name()+" says "+reason, func() bool {
			for id, expected := range s.statuses {
				status, body := cluster.SendRequest(http.MethodGet, node.URL("/dir/lookup?fileId="+id), nil, "")
				if status == 0 || status == http.StatusServiceUnavailable {
					break
				}
				require.Equal(s.t, expected, status, "lookup of %s at %s: %s", id, node.Name(), body)
			}
			_, body := cluster.SendRequest(http.MethodGet, node.URL("/readyz"), nil, "")
			return strings.Contains(body, reason)
		})
	}
	output, err := s.NewCommand("status", "--check").CombinedOutput()
	require.Error(s.t, err)
	require.Contains(s.t, string(output), "smalti admin recover")
}

// recoverMetadata follows the runbook, and checks every file.
func (s *site) recoverMetadata() {
	s.t.Helper()
	if slices.ContainsFunc(s.VolumeServers, func(server *cluster.Node) bool { return !server.IsRunning() }) {
		s.t.Logf("%s", s.RebuildWithoutStoppedServers())
	} else {
		s.t.Logf("%s", s.RunCommand("admin", "recover", "--yes"))
	}
	s.requireFiles()
	s.RunCommand("admin", "resume", "compaction")
	s.saveFiles(10)
}

// recoverWith starts servers that missed a rebuild, and includes them with another.
func (s *site) recoverWith(servers ...*cluster.Node) {
	s.t.Helper()
	s.launchNodes(servers...)
	s.changeDisks((*cluster.Node).WipeDisk, s.MetadataNodes[len(s.MetadataNodes)/2:]...)
	s.recoverMetadata()
}

func (s *site) requireRecoveryRefused(reason string, flags ...string) {
	s.t.Helper()
	output, err := s.NewCommand(append([]string{"admin", "recover", "--yes"}, flags...)...).CombinedOutput()
	require.Error(s.t, err)
	require.Contains(s.t, string(output), reason)
}

// launchNodes returns once the nodes listen.
func (s *site) launchNodes(nodes ...*cluster.Node) {
	cluster.Launch(nodes...)
	for _, node := range nodes {
		s.waitForAnswer(http.MethodGet, node.URL("/healthz"))
	}
}

// changeDisks kills the nodes, changes each one's disk, and starts them.
func (s *site) changeDisks(change func(*cluster.Node), nodes ...*cluster.Node) {
	cluster.Kill(nodes...)
	for _, node := range nodes {
		change(node)
	}
	s.launchNodes(nodes...)
}
