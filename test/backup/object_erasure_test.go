package backup

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/meta/statuspage"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// getErasureTimes returns the time of "erased up to", and the lowest of the disks.
func (s *site) getErasureTimes() (claimedMs, diskMs int64) {
	overview := new(statuspage.Overview)
	require.NoError(s.t, json.Unmarshal(s.RunCommand("status", "--json"), overview))
	diskMs = time.Now().UnixMilli()
	for _, server := range overview.Storage.Servers {
		for _, disk := range server.Disks {
			diskMs = min(diskMs, disk.ErasedBeforeUnixMilli)
		}
	}
	return overview.Storage.GetReclaim().GetErasedBeforeUnixMilli(), diskMs
}

func TestErasureWaitsForTheGarbageOfTheIndex(t *testing.T) {
	t.Parallel()
	s := startSite(t, cluster.Options{HasIndex: true}, "--reclaim-deadline=5s")
	bucket := s.connectToS3(s)
	bucket.requireStatus(http.StatusOK, http.MethodPut, "/photos", nil)
	bucket.putMultipartObject(savedObjects{}, "/photos/multipart")
	for range 2 {
		bucket.putObject(savedObjects{}, "/photos/replaced", 100)
	}
	replaceTimeMs := time.Now().UnixMilli()
	require.Contains(t, string(s.RunCommand("admin", "compact")), "Done.")
	cluster.WaitUntil(t, waitTimeout, "the status covers the replaced object", func() bool {
		claimedMs, _ := s.getErasureTimes()
		return claimedMs > replaceTimeMs
	})

	bucket.deleteObject(savedObjects{}, "/photos/multipart") // Its parts stay for hours.
	deleteTimeMs := time.Now().UnixMilli()
	s.requireFailure(1, "repeat the command after", "admin", "compact")
	output, _ := s.runCommand(0, "admin", "compact", "--min-garbage=0.9")
	require.NotContains(t, output, "Done.")
	cluster.WaitUntil(t, waitTimeout, "the disks pass the delete", func() bool {
		claimedMs, diskMs := s.getErasureTimes()
		require.LessOrEqual(t, claimedMs, deleteTimeMs)
		return diskMs > deleteTimeMs+2000
	})

	cluster.Kill(s.IndexNodes...)
	claimedMs, _ := s.getErasureTimes()
	require.Zero(t, claimedMs)
	s.requireFailure(1, "name index: it was not checked", "admin", "compact")
}
