package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/knownbug"
)

// Only the inventory of the first rebuild names v4 and v5, so no source knows the ids of their disks.
func TestEmptyServersAtAbsentAddressesDoNotEndTheWaitForDeletes(t *testing.T) {
	simulateReplacedSite(t, func(s replacedSite) {
		outdatedServers := s.listServers()
		for _, absent := range s.absentServers {
			s.startReady(absent.address, newDisk())
		}
		time.Sleep(repairTime)
		require.Equal(s.t, []int{http.StatusServiceUnavailable}, s.listStatuses(s.deletedID, outdatedServers...))

		s.wipeMetadataNodes(0, 1, 2)
		s.recoverMetadata()
		time.Sleep(repairTime)
		statuses := s.listStatuses(s.deletedID, s.listServers()...)
		const title = "A second rebuild can serve deleted files after empty servers took the absent addresses"
		knownbug.ExpectFailure(s.t, title, `should not contain 200`, func(t require.TestingT) {
			require.NotContains(t, statuses, http.StatusOK)
		})
	})
}
