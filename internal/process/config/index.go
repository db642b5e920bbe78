package config

import (
	"cmp"
	"fmt"
	"time"
)

// IndexSettings are flags of "smalti index" that "smalti dev" passes on. 0 selects the default.
type IndexSettings struct {
	GarbageDelay  time.Duration `json:"garbage_delay" group:"Index" placeholder:"10m" help:"How long the file of a replaced or deleted object is kept."`
	PartRetention time.Duration `json:"part_retention" group:"Index" placeholder:"6h" help:"How long a download of a multipart object may outlast its deletion."`
	UploadExpiry  time.Duration `json:"upload_expiry" group:"Index" placeholder:"24h" help:"How long an idle resumable upload is kept."`
	LifecycleDay  time.Duration `json:"lifecycle_day" group:"Index" placeholder:"24h" help:"Length of a day in S3 lifecycle rules. Shorten it only in tests."`
}

// CheckIndexSettings returns an error that names the first invalid flag.
func (s IndexSettings) CheckIndexSettings() error {
	const day, year = 24 * time.Hour, 366 * 24 * time.Hour
	checkDuration := func(name string, value, maxValue time.Duration) error {
		if value != 0 && (value < time.Second || value > maxValue) {
			return fmt.Errorf("--%s is %s, expected 1s to %s", name, value, maxValue)
		}
		return nil
	}
	return cmp.Or(checkDuration("garbage-delay", s.GarbageDelay, year), checkDuration("part-retention", s.PartRetention, year),
		checkDuration("upload-expiry", s.UploadExpiry, year), checkDuration("lifecycle-day", s.LifecycleDay, day))
}
