package collection

import (
	"fmt"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// SelectRemainingTTL returns the ttl for a new copy, in the collection with settings, of a file that expires after remaining, which is positive.
// originalTTL is 0 for an imported file. The result is rounded up to a step, since each distinct ttl needs volumes of its own.
// It fails if the ttl of the collection would make the copy expire early.
func SelectRemainingTTL(remaining, originalTTL time.Duration, settings *protocol.Collection) (time.Duration, error) {
	step := minTolerance
	for 2*step <= max(originalTTL, remaining)/toleranceDivisor {
		step *= 2
	}
	ttl, limit := (remaining + step - 1).Truncate(step), Class{TTLSeconds: settings.GetTtlSeconds()}
	switch {
	case limit.TTLSeconds == 0:
		return ttl, nil
	case remaining > limit.TTL()+limit.getTolerance():
		return 0, fmt.Errorf("the file expires in %s, which exceeds the ttl %s of collection %q", remaining.Round(time.Second), FormatTTL(limit.TTLSeconds), settings.Name)
	}
	return min(ttl, limit.TTL()), nil
}
