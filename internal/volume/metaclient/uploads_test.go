package metaclient

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUploadIsReportedAfterItsReplicaHasClosed(t *testing.T) {
	s := new(Session)
	for _, volume := range []uint32{1, 2, 3, 3, 4} {
		s.BeginUpload(volume)
	}
	s.EndUpload(3)
	s.EndUpload(4)
	open, reopened := ReplicaStatus{Volume: 1, IsUploading: true}, ReplicaStatus{Volume: 2}
	require.Equal(t, []uint32{2, 3}, s.heartbeats.uploads.listDetached([]ReplicaStatus{open, reopened}))
}
