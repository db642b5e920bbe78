package serve

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// startOldCluster returns the masters of a cluster that answers every delete with status.
func startOldCluster(t *testing.T, status int) []string {
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete {
			w.WriteHeader(status)
		}
		fmt.Fprintf(w, `{"volumeOrFileId": "1", "locations": [{"url": %q}]}`, r.Host)
	}))
	t.Cleanup(old.Close)
	return []string{old.URL}
}

func TestForwardedDeleteSucceedsOnlyWithARecord(t *testing.T) {
	for _, status := range []int{http.StatusAccepted, http.StatusNotFound, http.StatusInternalServerError} {
		masters := startOldCluster(t, status)
		service, c := startService(t)
		_, err := service.deleteForwarded(t.Context(), masters, testNeedle)
		require.NoError(t, err)
		require.Len(t, c.records, 1, "status %d", status)
		c.recordErr = rpc.Errorf(rpc.TooLarge, "the list is full")
		_, err = service.deleteForwarded(t.Context(), masters, testNeedle)
		require.Equal(t, rpc.Unavailable, rpc.CodeOf(err))
	}
}

func TestDeleteInAnUnconfirmedVolumeTakesEffectDespiteItsRefusal(t *testing.T) {
	cachingService, c := startService(t, liveEntry)
	_, err := cachingService.Open(t.Context(), testNeedle, blobapi.Range{}, permitRead)
	require.NoError(t, err)

	c.unconfirmedPart = testPart
	service := New(c, c, nil)
	defer service.Close()
	_, err = service.Open(t.Context(), testNeedle, blobapi.Range{}, permitRead)
	require.ErrorIs(t, err, importphase.ErrSuspended)
	_, err = service.Delete(t.Context(), testNeedle)
	require.ErrorIs(t, err, importphase.ErrSuspended)
	require.ErrorContains(t, err, protocol.RecordedMarker)
	require.Len(t, c.records, 1)
	require.True(t, c.records[0].BypassesMap)
	c.recordErr = rpc.Errorf(rpc.Unavailable, "no majority")
	_, err = service.Delete(t.Context(), testNeedle)
	require.NotContains(t, err.Error(), protocol.RecordedMarker)

	c.state = c.state.CloneWithoutDeletes()
	c.state.Revision, c.state.DeletedKeys, c.state.DeletedCookies = 1, []uint64{testNeedle.Key}, []uint32{testNeedle.Cookie}
	_, err = cachingService.Open(t.Context(), testNeedle, blobapi.Range{}, permitRead)
	require.ErrorIs(t, err, errDeleted)
}

func TestMissedStateOfRelease030UndoesNoDelete(t *testing.T) {
	service, c := startService(t)
	c.state, c.settings = new(protocol.ImportState), &protocol.ImportSettings{EndReserved: 9}
	missed := &protocol.ImportState{Source: testNeedle.Volume, DeletedKeys: []uint64{testNeedle.Key}, DeletedCookies: []uint32{testNeedle.Cookie}}
	require.NoError(t, service.SettleMissedState(t.Context(), missed))
	require.Len(t, c.records, 1)
	require.False(t, c.settings.IsSuspended)
	for _, missed := range []*protocol.ImportState{{MapFile: 1, MapVersion: 1, IsSwitched: true}, {MapFile: 1}} {
		c.settings.IsSuspended = false
		require.ErrorIs(t, service.SettleMissedState(t.Context(), missed), errCutoverMissed)
		require.True(t, c.settings.IsSuspended)
	}
}

// partitionedCluster reaches no metadata node.
type partitionedCluster struct{ *fakeCluster }

func (partitionedCluster) WaitForBarrier(context.Context) (*metaclient.Barrier, error) {
	time.Sleep(timeouts.Request)
	return nil, rpc.Errorf(rpc.Unavailable, "no majority")
}

func (partitionedCluster) LookupImport(ctx context.Context, _ *protocol.LookupImportRequest) (*protocol.LookupImportResponse, error) {
	<-ctx.Done()
	return nil, rpc.Errorf(rpc.Unavailable, "no majority")
}

func TestPartitionedServerRefusesADeleteWithinOneSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, c := startService(t, liveEntry)
		_, err := service.Open(t.Context(), testNeedle, blobapi.Range{}, permitRead)
		require.NoError(t, err)
		service.metadata = partitionedCluster{c}
		cached, _ := service.getCachedVolume(testNeedle.Volume)
		cached.files = partitionedCluster{c}
		startTime := time.Now()
		_, err = service.Delete(t.Context(), testNeedle)
		require.Equal(t, rpc.Unavailable, rpc.CodeOf(err))
		require.Less(t, time.Since(startTime), timeouts.Promised)
	})
}
