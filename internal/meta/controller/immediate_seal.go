package controller

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// repeatTimeout covers the confirmation of a volume whose replicas run, and their reports that no upload is in progress.
	repeatTimeout      = 6 * time.Second
	repeatPollInterval = 100 * time.Millisecond
)

// waitForRepeatedUploads precedes an immediate seal of the volume with id, after which no replica can repeat a lost commit.
func (c *Controller) waitForRepeatedUploads(ctx context.Context, id uint32) error {
	ctx, cancel := context.WithTimeout(ctx, repeatTimeout)
	defer cancel()
	for {
		isRestartPending := c.config.IsHistoryConfirmed != nil && !c.config.IsHistoryConfirmed()
		status, err := c.findVolume(id)
		if err != nil || status.State > metadata.Draining || !isRestartPending && !c.newPlanner().MayRepeatUploads(status) {
			return err
		}
		if !async.Sleep(ctx, repeatPollInterval) {
			return rpc.Errorf(rpc.Conflict, "volume %d was open when a majority of the metadata nodes restarted, and its replicas may have uploads to repeat; "+
				"start its absent servers and try again, or omit --immediate", id)
		}
	}
}
