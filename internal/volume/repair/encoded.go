package repair

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/volume/copies"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

// reportEncodedKeys makes an index replica a holder of those of keys that are in its stripe, and returns the others.
// Unless isCorrupt is set, it reads no shard: their members report their own state. Otherwise it also returns the keys that it cannot read.
func (r Repairer) reportEncodedKeys(ctx context.Context, keys []uint32, isCorrupt bool) (others []uint32, err error) {
	if !r.IsIndex() {
		return keys, nil
	}
	encoded, err := r.SyncManifest(ctx)
	if err != nil && !isCorrupt {
		return nil, err
	}
	var held []uint32
	for _, key := range keys {
		if !r.HasStoredCopy(key) && encoded.Contains(key) && (!isCorrupt || r.isReadableInStripe(ctx, key)) {
			held = append(held, key)
		} else if !isCorrupt || !copies.IsIntact(r.Store(), key) { // Offers are repeated.
			others = append(others, key)
		}
	}
	return others, r.FinishRepair(ctx, held)
}

func (r Repairer) isReadableInStripe(ctx context.Context, key uint32) bool {
	active, _ := r.FindStripe(ctx, key)
	if active == nil {
		return false
	}
	file, err := active.OpenFile(ctx, key, stripeclient.ForRepair, true)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = file.ComputeSum(ctx)
	return err == nil
}
