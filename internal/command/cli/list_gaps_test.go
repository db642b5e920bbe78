package cli

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestListWaitsForAConfirmationUnlessItHasAGap(t *testing.T) {
	for _, gaps := range []listGaps{{}, {"an earlier gap": true}} {
		server, s := startFakeNode(t)
		var callCount atomic.Int32
		protocol.ListFiles.Handle(server, func(context.Context, *protocol.ListFilesRequest) (*protocol.ListFilesResponse, error) {
			if callCount.Add(1) == 1 {
				return &protocol.ListFilesResponse{AwaitsConfirmation: true, UncertainVolumes: []uint32{13}}, nil
			}
			return new(protocol.ListFilesResponse), nil
		})
		expectedCallCount, isComplete := 2-len(gaps), len(gaps) == 0
		require.NoError(t, new(ListCommand).listNativeFiles(t.Context(), s.session, listFilter{}, gaps))
		require.Equal(t, isComplete, len(gaps) == 0, "gaps %v", gaps)
		require.EqualValues(t, expectedCallCount, callCount.Load())
	}
}
