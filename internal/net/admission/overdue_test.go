package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHealthCheckIsServedInABacklogOfOverdueHandshakes(t *testing.T) {
	var isAdmitted bool
	synctest.Test(t, func(t *testing.T) {
		c, pool := newBusyController(), new(outcomes)
		for range 4 * maxOverdueCount {
			pool.start(c.newHandshake(testClient{hello: "pool", helloAge: time.Second}))
		}
		synctest.Wait()
		isAdmitted = c.newHandshake(testClient{hello: "probe", helloAge: time.Second, origin: OriginMonitor})()
		pool.Wait()
		require.NotEmpty(t, pool.refused)
	})
	require.True(t, isAdmitted)
}
