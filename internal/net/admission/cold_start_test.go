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

// A client with an empty pool dials for each request: here, for one metadata node's share of 40,000 assigns a second.
func TestEmptyPoolGetsItsConnectionsWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestController()
		c.ExpectFailover()
		o := runOpenLoop(8000, time.Second, c.newHandshake(testClient{hello: "pool"}))
		require.NotEmpty(t, o.admitted)
		knownbug.ExpectFailure(t, "Thousands of new HTTPS connections at once take seconds", `is not less than "1s"`, func(t require.TestingT) {
			require.Less(t, slices.Max(slices.Concat(o.admitted, o.refused)), timeouts.Promised)
		})
	})
}
