package reclaim

import (
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// An upload that has no commit may be a saved file, so a retired replica keeps its copy.
func TestStatusCountsARetiredReplicaUntilItsUncommittedFileIsDeleted(t *testing.T) {
	skipUnlessAll(t)
	s := startSite(t, 4, "--reclaim-deadline=3s")
	s.uploadFiles(2)
	assignment, err := s.store.Assign(t.Context())
	require.NoError(t, err)
	holder, index := s.FindNode(assignment.Locations[0].Address), len(s.ids)
	s.ids, s.sizes = append(s.ids, assignment.ID), append(s.sizes, 5000)
	others := slices.DeleteFunc(slices.Clone(s.VolumeServers), func(server *cluster.Node) bool { return server == holder })
	cluster.Pause(others...)
	uploadEnd := make(chan struct{})
	go func() {
		cluster.SendRequest(http.MethodPut, holder.URL("/"+assignment.ID), nil, s.getContent(index)) // The server is killed before it answers.
		close(uploadEnd)
	}()
	cluster.WaitUntil(t, convergenceTimeout, "one replica has the upload", func() bool { return len(s.searchFiles()[index]) > 0 })
	cluster.Kill(s.VolumeServers...)
	<-uploadEnd
	cluster.Restart(s.VolumeServers...)

	volume, _, _ := strings.Cut(assignment.ID, ",")
	s.RunCommand("admin", "move", volume, holder.Address, "--immediate")
	listSegments := func() []string {
		paths, _ := filepath.Glob(filepath.Join(holder.DataDirectory, volume+"-*.data")) // The pattern is valid.
		return paths
	}
	s.requireErasure(time.Now())
	overview := s.getOverview()
	require.Contains(t, overview.Deletes.Summary, "1 retired replica kept")
	require.NotEmpty(t, listSegments())

	s.requireErasure(s.deleteFiles(index))
	cluster.WaitUntil(t, convergenceTimeout, "the retired replica is erased", func() bool {
		return len(listSegments()) == 0 && s.getOverview().Storage.Reclaim.ClosedReplicaCount == 0
	})
	s.requireFilesIntact()
}
