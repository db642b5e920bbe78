package indexnode

import (
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// raiseVersion returns once the index has version.MaxCluster. That ends the rollback of its nodes, so it waits for the metadata's finalize.
func (r *replica) raiseVersion(ctx context.Context) error {
	const target = uint32(version.MaxCluster)
	isTooOld := func(node *schema.NodeReport) bool { return node.MaxClusterVersion < target }
	for async.Sleep(ctx, names.ReportInterval) {
		state, err := r.readState()
		if err != nil || state.ClusterVersion >= target {
			return err
		}
		if len(state.Nodes) == 0 || slices.ContainsFunc(state.Nodes, isTooOld) {
			continue
		}
		if isFinalized := r.node.config.IsFinalized; isFinalized == nil || isFinalized(ctx) {
			r.commitMaintenance(ctx, schema.NewCommand(&schema.Command_RaiseVersion{RaiseVersion: &schema.RaiseVersion{ClusterVersion: target}}))
		}
	}
	return nil
}
