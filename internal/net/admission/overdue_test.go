package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestHealthCheckIsServedInABacklogOfOverdueHandshakes(t *testing.T) {
	var isAdmitted bool
	synctest.Test(t, func(t *testing.T) {
		c, pool := newBusyController(), new(outcomes)
		for range 4 * maxOverdueCount {
			pool.start(c.newHandshake(testClient{hello: "pool", helloAge: time.Second}))
		}
		synctest.Wait()
		isAdmitted = c.newHandshake(testClient{hello: "probe", helloAge: time.Second})()
		pool.Wait()
		require.NotEmpty(t, pool.refused)
	})
	knownbug.ExpectFailure(t, "A flood of new connections can keep nodes and health checks from connecting", func(t require.TestingT) {
		require.True(t, isAdmitted)
	})
}
