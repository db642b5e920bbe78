package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestListingHasEachLiveFileOnceAcrossPages(t *testing.T) {
	s := newSimulation(t, 3)
	var lastVolume uint32
	for range 2 * volumePageSize {
		lastVolume = s.CreateVolume(fileSize, 1, 2, 3)
	}
	var expected, actual []uint64
	for _, volume := range []uint32{1, 2, lastVolume} {
		s.Grant(volume, 70) // Never committed.
		keys := s.Save(volume, filePageSize*2/3)
		s.Delete(volume, keys[:3]...)
		for _, key := range keys[3:] {
			expected = append(expected, protocol.PackFile(volume, key))
		}
	}
	for request := new(protocol.ListFilesRequest); ; {
		page, err := s.controllers[0].listFiles(t.Context(), request)
		require.NoError(t, err)
		for _, listed := range page.Volumes {
			for _, key := range listed.Keys {
				actual = append(actual, protocol.PackFile(listed.Volume, key))
			}
		}
		if request.Start = page.NextStart; request.Start == 0 {
			break
		}
	}
	require.Equal(t, expected, actual)
}
