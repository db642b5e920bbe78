package reclaim

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/meta/statuspage"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	// A file repeats a marker with its index, so any fragment of twice that length shows whose it is.
	markerPrefix       = "<reclaim:"
	markerFormat       = markerPrefix + "%06d>"
	parallelCallCount  = 32
	convergenceTimeout = 3 * time.Minute
)

type site struct {
	*cluster.Cluster
	t     *testing.T
	store *client.Client
	ids   []string
	sizes []int
	// deleted has the indexes of the deleted files.
	deleted map[int]bool
}

func startSite(t *testing.T, serverCount int, arguments ...string) *site {
	s := &site{t: t, deleted: map[int]bool{}, Cluster: cluster.Start(t, cluster.Options{
		MetadataNodeCount: 3, VolumeServerCount: serverCount, VolumeSize: "256MiB", DiskSize: "16GiB", ExtraArguments: append(arguments, "--gateways=1"),
	})}
	var err error
	s.store, err = client.New(client.Config{Addresses: cluster.ListAddresses(s.MetadataNodes)})
	require.NoError(t, err)
	t.Cleanup(func() { s.store.Close() })
	return s
}

func (s *site) getContent(index int) string {
	marker := fmt.Sprintf(markerFormat, index)
	return strings.Repeat(marker, s.sizes[index]/len(marker))
}

// uploadFiles makes the first file a streamed one. Each file is sent under one id.
func (s *site) uploadFiles(fileCount int) {
	var uploads errgroup.Group
	uploads.SetLimit(parallelCallCount)
	s.ids, s.sizes = make([]string, fileCount), make([]int, fileCount)
	for index := range fileCount {
		if s.sizes[index] = 100 + rand.IntN(10_000); index == 0 {
			s.sizes[index] = 9 << 20
		}
		uploads.Go(func() error {
			assignment, err := s.store.Assign(s.t.Context())
			if err != nil {
				return err
			}
			s.ids[index] = assignment.ID
			return s.sendRequest(http.MethodPut, index, http.StatusCreated)
		})
	}
	require.NoError(s.t, uploads.Wait())
}

func (s *site) sendRequest(method string, index, expectedStatus int) error {
	content := ""
	if method == http.MethodPut {
		content = s.getContent(index)
	}
	status, body := cluster.SendRequest(method, s.Gateways[0].URL("/"+s.ids[index]), nil, content)
	if status != expectedStatus || status == http.StatusOK && body != s.getContent(index) {
		return fmt.Errorf("%s %s: status %d, expected %d: %.200q", method, s.ids[index], status, expectedStatus, body)
	}
	return nil
}

// deleteFiles returns a time after the deletes.
func (s *site) deleteFiles(indexes ...int) time.Time {
	for _, index := range indexes {
		require.NoError(s.t, s.sendRequest(http.MethodDelete, index, http.StatusAccepted))
		s.deleted[index] = true
	}
	return time.Now()
}

func (s *site) requireFilesIntact() {
	var reads errgroup.Group
	reads.SetLimit(parallelCallCount)
	for index := range s.ids {
		reads.Go(func() error {
			if s.deleted[index] {
				return s.sendRequest(http.MethodGet, index, http.StatusNotFound)
			}
			return s.sendRequest(http.MethodGet, index, http.StatusOK)
		})
	}
	require.NoError(s.t, reads.Wait())
}

// searchFiles returns, by index, the paths that have a marker of each file.
func (s *site) searchFiles() map[int][]string {
	paths := map[int][]string{}
	_ = filepath.WalkDir(s.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil // The servers remove files meanwhile.
		}
		content, _ := os.ReadFile(path)
		previous := ""
		for part := range bytes.SplitSeq(content, []byte(markerPrefix)) {
			if len(part) < 7 || part[6] != '>' || string(part[:6]) == previous {
				continue
			}
			previous = string(part[:6])
			if index, err := strconv.Atoi(previous); err == nil {
				paths[index] = append(paths[index], path)
			}
		}
		return nil
	})
	return paths
}

func (s *site) getOverview() *statuspage.Overview {
	overview := new(statuspage.Overview)
	require.NoError(s.t, json.Unmarshal(s.RunCommand("status", "--json"), overview))
	return overview
}

func getErasedTime(overview *statuspage.Overview) time.Time {
	return time.UnixMilli(overview.Storage.GetReclaim().GetErasedBeforeUnixMilli())
}

// requireErasure waits until the status covers deleteTime, and then searches all directories.
func (s *site) requireErasure(deleteTime time.Time) {
	var overview *statuspage.Overview
	defer func() { s.t.Logf("%v after the last delete: %s", time.Since(deleteTime), overview.Deletes.Summary) }()
	cluster.WaitUntil(s.t, convergenceTimeout, "the status reports the deletes as erased", func() bool {
		overview = s.getOverview()
		return getErasedTime(overview).After(deleteTime)
	})
	paths := s.searchFiles()
	for index := range s.deleted {
		require.Empty(s.t, paths[index], "bytes of the deleted file %s", s.ids[index])
	}
}

// waitUntilOverdue also requires that the status never covers deleteTime.
func (s *site) waitUntilOverdue(deleteTime time.Time) (overview *statuspage.Overview) {
	cluster.WaitUntil(s.t, convergenceTimeout, "the status reports an overdue disk", func() bool {
		overview = s.getOverview()
		require.False(s.t, getErasedTime(overview).After(deleteTime), overview.Deletes.Summary)
		status := overview.Storage.GetReclaim()
		return overview.Deletes.Level == statuspage.LevelFailing && time.Since(deleteTime).Milliseconds() > status.DeadlineMilliseconds && status.UnknownDiskCount == 0
	})
	require.Contains(s.t, overview.Problems, "Deletes: "+overview.Deletes.Summary)
	return overview
}
