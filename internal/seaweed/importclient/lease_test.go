package importclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestLeaseIsAbandonedOnlyAfterItWasSeenUnchanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, state := New(nil), &protocol.ImportState{Source: 1, Session: 7}
		for _, change := range []func(){func() {}, func() { state.RenewalCount++ }, func() { state.Session++ }} {
			change()
			require.False(t, c.leases.IsAbandoned(state))
			time.Sleep(LeaseTimeout - time.Second)
			require.False(t, c.leases.IsAbandoned(state))
			time.Sleep(time.Second)
			require.True(t, c.leases.IsAbandoned(state))
		}
	})
}
