// Package scheduler is the policy of a cluster: where replicas go, and when a
// volume is created, drained, sealed, moved, compacted or dropped.
//
// It has no goroutine, clock or I/O. A Planner reads the replicated state and
// returns commands. Every rule is a function of the current state, not of an
// event, and every command is a compare-and-swap. So any node may plan at any
// time, and a plan that is lost, late or duplicated does no harm.
package scheduler

import (
	"cmp"
	"fmt"
	"time"
)

// The defaults of Config.
const (
	DefaultVolumeSizeBytes   = 30 << 30
	DefaultGarbageThreshold  = 0.25
	DefaultRepairGracePeriod = 5 * time.Minute
	DefaultAssignLifetime    = time.Minute
	DefaultReclaimDeadline   = 30 * 24 * time.Hour
)

// Config holds the operator's parameters. A zero field selects its default.
type Config struct {
	// VolumeSizeBytes is the size limit of new volumes. Small disks get smaller volumes.
	VolumeSizeBytes uint64
	// GarbageThreshold is the fraction of garbage at which a replica is compacted.
	GarbageThreshold float64
	// RepairGracePeriod is how long a server may be unreachable before its replicas are replaced.
	RepairGracePeriod time.Duration
	// AssignLifetime is how long an assigned id may be uploaded to.
	AssignLifetime time.Duration
	// EncodeAfter is the age of a sealed volume at which it is encoded. It has no default here: with 0, no volume gets its first stripe.
	EncodeAfter time.Duration
	// ReclaimDeadline is the time after which no disk may have the bytes of a deleted file.
	ReclaimDeadline time.Duration
}

// Resolve returns the configuration with its defaults, or an error that names a field out of range.
func (c Config) Resolve() (Config, error) {
	if !(c.GarbageThreshold >= 0 && c.GarbageThreshold <= 1) {
		return c, fmt.Errorf("garbage threshold %v is not between 0 and 1", c.GarbageThreshold)
	}
	if c.RepairGracePeriod < 0 {
		return c, fmt.Errorf("repair grace period %v is negative", c.RepairGracePeriod)
	}
	return Config{
		VolumeSizeBytes:   cmp.Or(c.VolumeSizeBytes, DefaultVolumeSizeBytes),
		GarbageThreshold:  cmp.Or(c.GarbageThreshold, DefaultGarbageThreshold),
		RepairGracePeriod: cmp.Or(c.RepairGracePeriod, DefaultRepairGracePeriod),
		AssignLifetime:    cmp.Or(c.AssignLifetime, DefaultAssignLifetime),
		EncodeAfter:       c.EncodeAfter,
		ReclaimDeadline:   cmp.Or(c.ReclaimDeadline, DefaultReclaimDeadline),
	}, nil
}
