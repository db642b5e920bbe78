package commandguard

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestCommandAfterTheLastStepCausesNoRepetition(t *testing.T) {
	c := metadatatest.New(t)
	for next := c.ClusterVersion() + 1; next <= version.Cluster5; next++ {
		c.Finalize()
		require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(next), CheckedIndex: c.Index()}))
	}
	s := &Service{State: c.State, Log: c, CatchUp: func(context.Context) error { return nil }, GetRecoveryCount: func() uint32 { return 0 }}
	runCommand := func(guard *protocol.CommandGuard, hasStep bool) error {
		_, err := s.serveOnce(t.Context(), guard, func(ctx context.Context) (_ proto.Message, err error) {
			if hasStep {
				_, err = ProposeStep(ctx, c, metadata.NewProposal(&metadata.ConfigureCluster{RepairPaused: new(true)}))
			}
			c.Apply(&metadata.GuardedCommand{MinRevision: 1, Guard: &protocol.CommandGuard{Id: 100 + guard.Id, BaseRevision: s.GetRevision()}})
			return new(protocol.Empty), err
		})
		return err
	}
	guard := &protocol.CommandGuard{Id: 1, BaseRevision: s.GetRevision()}
	require.NoError(t, runCommand(guard, true))
	require.True(t, c.Settings().RepairPaused)
	require.Equal(t, rpc.Conflict, rpc.CodeOf(runCommand(guard, true)), "a late copy")
	require.Equal(t, rpc.Conflict, rpc.CodeOf(runCommand(&protocol.CommandGuard{Id: 2, BaseRevision: s.GetRevision()}, false)))
}
