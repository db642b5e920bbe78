package async

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestCoalescerBatchesCallersWhileItsWorkersAreBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		started, release := make(chan []int, 8), make(chan struct{})
		coalescer := Coalescer[[]int]{MaxInFlight: 2, Process: func(batch *[]int) {
			started <- *batch
			<-release
		}}
		for item := range 5 {
			coalescer.Join(func(batch *[]int) { *batch = append(*batch, item) })
			synctest.Wait()
		}
		require.Equal(t, []int{0}, <-started)
		require.Equal(t, []int{1}, <-started)
		require.Empty(t, started)

		close(release)
		require.Equal(t, []int{2, 3, 4}, <-started)
		synctest.Wait()
		require.Zero(t, coalescer.workerCount)
	})
}
