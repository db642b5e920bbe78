// Package migration tests "smalti import" on real processes.
package migration

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/seaweed/importer"
	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/oldvolume"
)

// firstVolumeID is the first id that is not reserved.
const firstVolumeID = 1000

// site is a cluster that the subtests of a test share, each with its own volume ids.
type site struct {
	*cluster.Cluster
	lastVolumeID atomic.Uint32
}

func startSite(t *testing.T, volumeServerCount int) *site {
	s := &site{Cluster: cluster.Start(t, cluster.Options{
		MetadataNodeCount: 1, VolumeServerCount: volumeServerCount, ExtraArguments: []string{"--first-volume-id", fmt.Sprint(firstVolumeID)},
	})}
	s.lastVolumeID.Store(10) // The fixtures have lower ids.
	return s
}

// oldReplica is in a directory of its own, as if on another host.
type oldReplica struct {
	*oldvolume.Volume
	directory string
}

func (s *site) createReplicas(t *testing.T, count int) (replicas []oldReplica) {
	volumeID := s.lastVolumeID.Add(1)
	for range count {
		directory := t.TempDir()
		replicas = append(replicas, oldReplica{oldvolume.Create(t, directory, volumeID, oldvolume.Options{Replication: byte(count - 1)}), directory})
	}
	return replicas
}

// put writes a text file to the replicas.
func put(key uint64, content string, replicas ...oldReplica) (id string) {
	for _, replica := range replicas {
		id = replica.Put(oldvolume.File{Key: key, Cookie: 0xc00c1e00, Content: []byte(content)})
	}
	return id
}

func makeNoise(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(content)
	return content
}

// report is the output of "smalti import --json".
type report struct {
	summary            importer.Summary
	volumes            []importer.VolumeResult
	refusals, warnings []importer.Refusal
	manifests          []importer.Manifest
}

func decode[T any](t *testing.T, line string) (value T) {
	require.NoError(t, json.Unmarshal([]byte(line), &value), line)
	return value
}

// runImport imports from a stopped SeaweedFS.
func (s *site) runImport(t *testing.T, expectedExitCode int, arguments ...string) report {
	t.Helper()
	return s.runLiveImport(t, expectedExitCode, append([]string{"--source-stopped"}, arguments...)...)
}

func (s *site) runLiveImport(t *testing.T, expectedExitCode int, arguments ...string) (r report) {
	t.Helper()
	var diagnostics bytes.Buffer
	command := s.NewCommand(append([]string{"import", "--json"}, arguments...)...)
	command.Stderr = &diagnostics
	output, _ := command.Output()
	require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), "%s%s", output, &diagnostics)
	for line := range strings.Lines(string(output)) {
		switch decode[struct{ Type string }](t, line).Type {
		case "summary":
			r.summary = decode[importer.Summary](t, line)
		case "volume":
			r.volumes = append(r.volumes, decode[importer.VolumeResult](t, line))
		case "refusal":
			r.refusals = append(r.refusals, decode[importer.Refusal](t, line))
		case "warning":
			r.warnings = append(r.warnings, decode[importer.Refusal](t, line))
		case "manifest":
			r.manifests = append(r.manifests, decode[importer.Manifest](t, line))
		}
	}
	return r
}

func (s *site) send(t *testing.T, method, id string) (status int, header http.Header, content []byte) {
	request, err := http.NewRequestWithContext(t.Context(), method, s.VolumeServers[0].URL("/"+id), nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, response.Header, content
}

// These stand for statuses in requireFiles.
const notFound, unavailable = "<404>", "<503>"

func (s *site) requireFiles(t *testing.T, expected map[string]string) {
	t.Helper()
	for id, expectedContent := range expected {
		status, _, content := s.send(t, http.MethodGet, id)
		if status != http.StatusOK {
			content = fmt.Appendf(nil, "<%d>", status)
		}
		require.True(t, expectedContent == string(content), "%s: status %d and %.100q, expected %.100q", id, status, content, expectedContent)
	}
}
