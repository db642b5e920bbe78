package repair

import (
	"context"
	"slices"
)

// reportEncodedKeys makes an index replica a holder of those of keys that are in its stripe, and returns the others.
// It reads no shard: their members report their own state.
func (r Repairer) reportEncodedKeys(ctx context.Context, keys []uint32) (others []uint32, err error) {
	encoded, err := r.SyncManifest(ctx)
	if encoded == nil || err != nil {
		return keys, err
	}
	held := slices.DeleteFunc(slices.Clone(keys), func(key uint32) bool { return !encoded.Contains(key) })
	return slices.DeleteFunc(slices.Clone(keys), encoded.Contains), r.FinishRepair(ctx, held)
}
