package config

import (
	"fmt"
	"time"
)

// AssignFlags are the flags of the processes that answer /dir/assign.
type AssignFlags struct {
	// SharedBatchSignatures is for SeaweedFS's clients that upload batches. It is off because one
	// published id would give access to the rest of its batch. See journal/safe-defaults.md.
	SharedBatchSignatures bool `group:"Security" help:"Sign the fid of a batch so that fid_1, fid_2, ... are valid, as SeaweedFS's clients expect. Whoever has one of them can then read the whole batch."`
}

// ReadFlags are the flags of the processes that serve files.
type ReadFlags struct {
	// CacheMaxAge saves the revalidations of browsers and CDNs. It is 0 because a cache
	// serves a deleted file for that long. See journal/safe-defaults.md.
	CacheMaxAge time.Duration `placeholder:"DURATION" help:"How long caches may serve a file without asking, also after its delete. Default: they ask each time."`
}

// CheckCacheMaxAge refuses a duration that Cache-Control cannot express.
func (f ReadFlags) CheckCacheMaxAge() error {
	if f.CacheMaxAge < 0 || f.CacheMaxAge%time.Second != 0 {
		return fmt.Errorf("--cache-max-age is %s, expected 0 or a positive number of whole seconds", f.CacheMaxAge)
	}
	return nil
}
