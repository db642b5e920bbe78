package importer

import (
	"context"
	"errors"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
)

// maxAppendSkew bounds the difference between the append times that two replicas give one upload.
const maxAppendSkew = time.Minute

// computeExpiry returns 0 if f is stored without an expiry.
func (p *pass) computeExpiry(f *file) (expiresAtUnix int64) {
	if f.TTL == 0 || p.options.DropsTTL {
		return 0
	}
	return collection.ComputeImportExpiry(f.getUploadTime(), f.TTL)
}

func (p *pass) dropsHeldExpiry(key uint64) bool {
	return p.options.DropsTTL && p.session.FindExpiry(key) != 0
}

// isAppendedAfterHeld reports whether the append times show that f is a later upload than the held version.
func (f *file) isAppendedAfterHeld() bool {
	return f.held.Time != 0 && f.version.Time-f.held.Time > int64(maxAppendSkew)
}

// changesExpiry reports whether the held file needs the expiry of f, if their contents are equal and their counts show no overwrite.
// An upload of the same bytes renews a TTL, and a vacuum removes every other trace of it.
func (p *pass) changesExpiry(f *file) bool {
	held, expected := p.session.FindExpiry(f.Key), p.computeExpiry(f)
	switch {
	case p.isDryRun() || held == expected || f.held.hasHigherCounts(f.version):
		return false
	case p.options.DropsTTL:
		return true
	case f.version.Revision == f.held.Revision:
		return false
	case f.isAppendedAfterHeld():
		return true
	}
	// f may be another replica's copy of the held upload. Before the cutover, taking the later expiry costs only an upload.
	isExtension := held != 0 && (expected == 0 || expected > held)
	return isExtension && f.version.Time >= f.held.Time && !p.session.IsSwitched()
}

// replaceExpiry saves f again, or refuses it.
func (p *pass) replaceExpiry(ctx context.Context, f *file, size int64) error {
	f.isDisputed = true
	if p.options.DropsTTL && p.session.IsSwitched() {
		return errors.New("the file was imported with its expiry, which --drop ttl cannot remove after the cutover")
	}
	return p.saveFile(ctx, f, size)
}
