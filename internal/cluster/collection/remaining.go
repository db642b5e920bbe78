package collection

import "time"

// RoundRemainingTTL returns the ttl for a new copy of a file that expires after remaining, which is positive.
// originalTTL is 0 for an imported file. The result is rounded up to a step, since each distinct ttl needs volumes of its own.
func RoundRemainingTTL(remaining, originalTTL time.Duration) time.Duration {
	step := minTolerance
	for 2*step <= max(originalTTL, remaining)/toleranceDivisor {
		step *= 2
	}
	return (remaining + step - 1).Truncate(step)
}
