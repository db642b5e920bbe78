package readstate

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaiverGivesUpOnlyLostDisksAndEndsEveryWait(t *testing.T) {
	for state := Lost; state <= Waived; state++ {
		for bits := range 1 << 4 {
			loss := Loss{IsDeclared: bits&1 != 0, CoversAllReplicas: bits&2 != 0, HasUnwaivedReplica: bits&4 != 0, HasAwaitedReplica: bits&8 != 0}
			transition := state.AcceptLoss(loss)
			require.Equal(t, loss.CoversAllReplicas, transition == Drop, "%v %+v", state, loss)
			if !loss.IsDeclared || loss.HasAwaitedReplica && (state == Lost || state == Unconfirmed) {
				require.NotEqual(t, Waive, transition, "%v %+v", state, loss)
			} else if state.IsWaiting() || loss.HasUnwaivedReplica {
				require.Contains(t, []Transition{Waive, Drop}, transition, "%v %+v", state, loss)
			} else {
				require.Contains(t, []Transition{Unchanged, Drop}, transition, "%v %+v", state, loss)
			}
		}
	}
}
