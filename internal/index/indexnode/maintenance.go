package indexnode

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const collectionInterval = time.Second

// reportClock proposes the reports from which the applier derives the log time.
func (r *replica) reportClock(ctx context.Context) error {
	for async.Sleep(ctx, names.ReportInterval) {
		r.commitMaintenance(ctx, names.NewNodeReport(r.node.config.NodeIndex, len(r.node.config.Addresses), time.Now()))
	}
	return nil
}

// collectExpired proposes the collection of expired leases and uploads.
func (r *replica) collectExpired(ctx context.Context) error {
	for async.SleepUntilTick(ctx, collectionInterval) {
		commands, err := pebblestore.Read(r.store, names.PlanCollection)
		if err != nil {
			return err
		}
		for _, command := range commands {
			r.commitMaintenance(ctx, command)
		}
	}
	return nil
}

// commitMaintenance only logs a failure, since the next interval repeats the command.
func (r *replica) commitMaintenance(ctx context.Context, command *schema.Command) {
	if _, err := r.commitCommand(ctx, command); err != nil {
		r.node.config.Logger.Debug("a maintenance command of the index failed", "error", err)
	}
}
