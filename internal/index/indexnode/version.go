package indexnode

import (
	"context"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// versionPollInterval lets a new index raise its version before its first requests.
const versionPollInterval = 20 * time.Millisecond

// raiseVersion returns once the index has version.MaxCluster. That ends the rollback of its nodes, so it waits for the metadata's finalize.
func (r *replica) raiseVersion(ctx context.Context) error {
	const target = uint32(version.MaxCluster)
	command := schema.NewCommand(&schema.Command_RaiseVersion{RaiseVersion: &schema.RaiseVersion{ClusterVersion: target}})
	isTooOld := func(node *schema.NodeReport) bool { return node.MaxClusterVersion < target }
	for async.Sleep(ctx, versionPollInterval) {
		state, err := r.readState()
		if err != nil || state.ClusterVersion >= target {
			return err
		}
		if len(state.Nodes) == 0 || slices.ContainsFunc(state.Nodes, isTooOld) {
			continue
		}
		if isFinalized := r.node.config.IsFinalized; isFinalized != nil && !isFinalized(ctx) || !r.commitMaintenance(ctx, command) {
			async.Sleep(ctx, names.ReportInterval)
		}
	}
	return nil
}

// markEarlierFiles commits names.PlanOwnedKeys once, after the raise of the version.
func (r *replica) markEarlierFiles(ctx context.Context) error {
	var commands []*schema.Command
	return r.repeatMaintenance(ctx, func(ctx context.Context, state *schema.State) (err error) {
		if !computeWorkShare(state, r.node.config.NodeIndex).includes(0) {
			commands = nil
			return nil
		}
		if len(commands) == 0 {
			commands, err = pebblestore.Read(r.store, func(reader names.Reader) ([]*schema.Command, error) { return names.PlanOwnedKeys(reader, ctx.Err) })
		}
		for len(commands) > 0 && r.commitMaintenance(ctx, commands[0]) {
			commands = commands[1:]
		}
		return err
	})
}
