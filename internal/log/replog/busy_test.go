package replog

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadIsRefusedWhileTheGoroutineOfTheLogIsBusy(t *testing.T) {
	node := startCluster(t, 1, Limits{})[0]
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	busy := make(chan struct{})
	require.NoError(t, node.startTask(func() {
		close(busy)
		<-ctx.Done()
	}))
	<-busy
	_, err := node.Read(ctx)
	require.ErrorIs(t, err, ErrUnavailable)
}
