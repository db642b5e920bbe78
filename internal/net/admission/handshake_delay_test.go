package admission

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// The retries after a metadata node's pause make such a burst at the volume servers.
func TestHandshakeOfAGrowingPoolIsServedOrRefusedWithinOneSecond(t *testing.T) {
	var longestWait time.Duration
	synctest.Test(t, func(t *testing.T) {
		o := runOpenLoop(3000, 2*time.Second, newBusyController().newHandshake(testClient{hello: "pool"})) // The budget is 2,000 a second.
		require.NotEmpty(t, o.admitted)
		longestWait = slices.Max(append(o.admitted, o.refused...))
	})
	knownbug.ExpectFailure(t, "At 40,000 uploads/s, the one-second promise is missed", `is not less than "1s"`, func(t require.TestingT) {
		require.Less(t, longestWait, timeouts.Promised)
	})
}
