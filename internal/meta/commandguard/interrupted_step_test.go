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

func TestRepetitionAfterAnAppliedStepIsNotRefused(t *testing.T) {
	t.Run("at once", func(t *testing.T) { repeatInterruptedCommand(t, false) })
	t.Run("after another command", func(t *testing.T) { repeatInterruptedCommand(t, true) })
}

func repeatInterruptedCommand(t *testing.T, sendsOtherCommand bool) {
	c := metadatatest.New(t)
	for next := c.ClusterVersion() + 1; next <= version.Cluster5; next++ {
		c.Finalize()
		require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(next), CheckedIndex: c.Index()}))
	}
	s := &Service{State: c.State, Log: c, CatchUp: func(context.Context) error { return nil }, GetRecoveryCount: func() uint32 { return 0 }}
	// Like the handler of ConfirmStopped, this one plans from the current state, and refuses a request that changes nothing.
	serve := func(ctx context.Context) (proto.Message, error) {
		if c.Settings().RepairPaused && IsResumed(ctx) {
			return new(protocol.Empty), nil
		} else if c.Settings().RepairPaused {
			return nil, rpc.Errorf(rpc.InvalidArgument, "repair is already paused")
		}
		_, err := ProposeStep(ctx, c, metadata.NewProposal(&metadata.ConfigureCluster{RepairPaused: new(true)}))
		require.NoError(t, err)
		return nil, rpc.Errorf(rpc.Unavailable, "the node stops before it records the outcome")
	}
	guard := &protocol.CommandGuard{Id: 1, BaseRevision: s.GetRevision()}
	_, err := s.serveOnce(t.Context(), guard, serve)
	require.Equal(t, rpc.Unavailable, rpc.CodeOf(err))
	require.True(t, c.Settings().RepairPaused)

	guard.IsRepetition = true
	if sendsOtherCommand {
		_, err = s.serveOnce(t.Context(), &protocol.CommandGuard{Id: 2, BaseRevision: s.GetRevision()}, serve)
		require.ErrorContains(t, err, "repair is already paused", "another command")
		_, err = s.serveOnce(t.Context(), guard, serve)
		require.Equal(t, rpc.Conflict, rpc.CodeOf(err), "the other command has raised the revision")
		guard.BaseRevision = s.GetRevision()
	}
	_, err = s.serveOnce(t.Context(), guard, serve)
	require.NoError(t, err)
}
