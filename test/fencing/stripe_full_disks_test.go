package fencing

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
)

// fillDisksByUploads stores files in several volumes until each refuses the smallest one. Ids that were assigned earlier let volumes outgrow their reservations.
func (c *cluster) fillDisksByUploads() {
	const batchCount, batchLength, maxFileSize, minFileSize = 12, 100, 256 << 10, 4 << 10
	var batches [][]string
	for range batchCount {
		batches = append(batches, c.assignBatch(batchLength))
	}
	for _, ids := range batches {
		members, size := c.getVolume(ids[0]).Replicas, maxFileSize
		for index := 0; size >= minFileSize; index++ {
			status, _ := c.send(http.MethodPut, members[0].Location.Address, ids[index], strings.Repeat("x", size))
			if status != http.StatusCreated {
				size /= 2
			}
		}
	}
}

func (c *cluster) getFreeBytes(s *server) int64 {
	var status struct{ DiskStatuses []struct{ Free int64 } }
	reply := c.expect(http.StatusOK, http.MethodGet, s, "status", "")
	require.NoError(c.t, json.Unmarshal([]byte(reply), &status))
	return status.DiskStatuses[0].Free
}

func TestStripeIsReclaimedAfterUploadsHaveFilledItsDisks(t *testing.T) {
	limitCapacity := func(config *volumeserver.Config) { config.DiskCapacity = 16 << 20 }
	simulateSealedVolumeWith(t, smallCodeServerCount, limitCapacity, func(v *sealedVolume) {
		v.requestEncoding()
		v.waitUntilConverted()
		v.fillDisksByUploads()
		require.True(v.t, slices.ContainsFunc(v.listShards(), func(s storedShard) bool { return v.getFreeBytes(s.server) < shard.BlockSize }))
		id := v.getLargestFile()
		require.NotEmpty(v.t, v.listPaths(getMarker(id)))
		v.deleteFile(id)
		time.Sleep(30 * time.Second)
		require.Empty(v.t, v.listPaths(getMarker(id)))
		v.requireFiles()
	})
}
