package indexcopy

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const (
	// holdDuration outlasts an outage of the index. A killed backup delays the deletion of garbage by as much.
	holdDuration        = 2 * time.Minute
	holdRenewalInterval = 10 * time.Second
	abandonTimeout      = 2 * time.Second
)

// ErrHoldLapsed fails a backup, since the index may have deleted files that its checkpoint names.
var ErrHoldLapsed = errors.New("the backup's hold on the garbage of the name index has lapsed; run the backup again, which keeps what it has copied")

// Hold suspends the deletion of the files that become garbage after its start.
type Hold struct {
	index *Index
	id    uint64
}

// AcquireHold returns a hold that lasts while KeepAlive runs.
func (i *Index) AcquireHold(ctx context.Context) (*Hold, error) {
	result, err := i.apply(ctx, &schema.Operation{Kind: &schema.Operation_AcquireHold{AcquireHold: &schema.AcquireHold{DurationMs: holdDuration.Milliseconds()}}},
		schema.Status_LIMIT_EXCEEDED)
	if err != nil {
		return nil, fmt.Errorf("hold the garbage of the name index: %w", err)
	} else if result.Status != schema.Status_OK {
		return nil, fmt.Errorf("%d backups hold the garbage of the name index; the hold of a killed one ends within %v", schema.MaxHoldCount, holdDuration)
	}
	return &Hold{i, result.Id}, nil
}

// Renew fails with ErrHoldLapsed unless the hold has lasted from its start until now.
func (h *Hold) Renew(ctx context.Context) error {
	renewal := &schema.RenewHold{Id: h.id, DurationMs: holdDuration.Milliseconds()}
	result, err := h.index.apply(ctx, &schema.Operation{Kind: &schema.Operation_RenewHold{RenewHold: renewal}}, schema.Status_NO_SUCH_HOLD)
	if err == nil && result.Status != schema.Status_OK {
		return ErrHoldLapsed
	}
	return err
}

// KeepAlive renews the hold until ctx ends, or returns ErrHoldLapsed.
func (h *Hold) KeepAlive(ctx context.Context) error {
	for async.Sleep(ctx, holdRenewalInterval) {
		if err := h.Renew(ctx); errors.Is(err, ErrHoldLapsed) {
			return err
		}
	}
	return nil
}

// Release ends the hold, also after ctx has ended. If that fails, the hold lapses.
func (h *Hold) Release(ctx context.Context) {
	_, _ = h.index.applyWithin(context.WithoutCancel(ctx), abandonTimeout, &schema.Operation{Kind: &schema.Operation_ReleaseHold{ReleaseHold: &schema.ReleaseHold{Id: h.id}}})
}
