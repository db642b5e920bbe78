package cli

import (
	"context"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestBatchExitsWithItsMostSevereFailure(t *testing.T) {
	ascending := []error{rpc.Errorf(rpc.NotFound, "deleted"), rpc.Errorf(rpc.InvalidArgument, "no id"), os.ErrPermission, rpc.Errorf(rpc.Unavailable, "down")}
	for index, severe := range ascending {
		for _, other := range ascending[:index] {
			err := runBatch(t.Context(), slices.Values([]error{other, severe, other}), 1, func(_ context.Context, failure error) error { return failure })
			require.Equal(t, GetExitCode(severe), GetExitCode(err), "%v hides %v", other, severe)
			require.Equal(t, GetExitCode(severe), GetExitCode(joinErrors(other, severe)))
		}
	}
}
