package metaserver

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAMajorityWithAnotherVolumeCounterProvesADivergence(t *testing.T) {
	for name, test := range map[string]struct {
		// localValues has 0 for a read that fails.
		localValues [2]uint32
		peerCounts  map[uint32]int
		isDiverged  bool
	}{
		"equal":                   {[2]uint32{10, 10}, map[uint32]int{10: 5}, false},
		"additional volume":       {[2]uint32{11, 11}, map[uint32]int{10: 3, 11: 2}, true},
		"missing volume":          {[2]uint32{10, 10}, map[uint32]int{10: 1, 11: 4}, true},
		"diverged minority":       {[2]uint32{10, 10}, map[uint32]int{10: 1, 11: 2}, false},
		"concurrent creation":     {[2]uint32{10, 12}, map[uint32]int{11: 5}, false},
		"first local read fails":  {[2]uint32{0, 10}, map[uint32]int{11: 4}, false},
		"second local read fails": {[2]uint32{10, 0}, map[uint32]int{11: 4}, false},
	} {
		values := test.localValues[:]
		readLocal := func(context.Context) (value uint32, err error) {
			if value, values = values[0], values[1:]; value == 0 {
				err = context.DeadlineExceeded
			}
			return value, err
		}
		cause := findDivergence(t.Context(), readLocal, func(context.Context) map[uint32]int { return test.peerCounts }, 5)
		require.Equal(t, test.isDiverged, cause != "", name)
	}
}
