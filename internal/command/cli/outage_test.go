package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// Reads get 503 in a volume with one replica, so a probe would skip deletes that take effect.
func TestRecordedDeletesDoNotMakeABatchSkipTheirVolume(t *testing.T) {
	store, err := client.New(client.Config{Addresses: []string{"127.0.0.1:0"}, RetryTimeout: 1})
	require.NoError(t, err)
	defer store.Close()
	outages, deleteCount := &outageTracker{store: store}, 0
	for range 2 * failedVolumeThreshold {
		err := outages.processFile(t.Context(), fileid.ID{Volume: 7}, func() error {
			deleteCount++
			return fmt.Errorf("%w: %s one replica has recorded that", client.ErrUnavailable, protocol.RecordedMarker)
		})
		require.False(t, isFatal(err))
	}
	require.Equal(t, 2*failedVolumeThreshold, deleteCount)
}
