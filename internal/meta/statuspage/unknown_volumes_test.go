package statuspage

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestUnknownVolumeProblemNamesTheRemedyThatApplies(t *testing.T) {
	overview := newHealthyOverview()
	overview.IsCurrent, overview.awaitsUnknownVolumes = true, true
	joinProblems := func() string { return strings.Join(overview.findProblems(), "\n") }
	require.Contains(t, joinProblems(), "start the absent volume servers")
	require.NotContains(t, joinProblems(), protocol.ConfirmWipedCommand)

	overview.Storage.Reclaim = &protocol.ReclaimStatus{RemovedDisks: []*protocol.RemovedDisk{{Id: 1}}}
	require.Contains(t, joinProblems(), protocol.ConfirmWipedCommand)

	overview.hasUnseenRebuildRanges = true
	require.Contains(t, joinProblems(), "--declare-loss")
	require.NotContains(t, joinProblems(), protocol.ConfirmWipedCommand)
}
