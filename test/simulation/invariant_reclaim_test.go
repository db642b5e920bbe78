package simulation

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

const shortReclaimDeadline = 30 * time.Second

// getReclaimDeadline returns 0, the default, in five seeds of six, since the inspections make a seed slower.
func (s *simulation) getReclaimDeadline() time.Duration {
	if rand.New(rand.NewPCG(s.seed, 40)).IntN(6) != 0 {
		return 0
	}
	return shortReclaimDeadline
}

// No disk has a byte of a file that the status reports as erased, and without any command the status comes to report every delete.
var _ = register(&invariants, invariant{name: "Erased", checkAfterConvergence: func(s *simulation) (violation error) {
	startTime, awaitsErasure := time.Now(), s.getReclaimDeadline() != 0 && s.drawOneIn(2)
	var checkedTime time.Time
	s.waitUntilResolved(func() error {
		status, err := callMetadata(s, protocol.GetClusterStatus, new(protocol.Empty))
		if err != nil || status.Reclaim == nil {
			return err
		}
		erasedTime := time.UnixMilli(status.Reclaim.ErasedBeforeUnixMilli)
		if erasedTime.After(checkedTime) {
			checkedTime, violation = erasedTime, s.findErasedFile(erasedTime)
		}
		if violation == nil && awaitsErasure && erasedTime.Before(startTime) {
			return fmt.Errorf("the deletes before the convergence are not erased: %v", status.Reclaim)
		}
		return nil
	})
	return violation
}})

// findErasedFile fails if a disk has bytes of a file that was deleted before erasedTime.
func (s *simulation) findErasedFile(erasedTime time.Time) error {
	// Without an assignment, the client may have sent the content to other ids too.
	erased := filterElements(s.files, func(f *file) bool {
		return !f.deleteTime.IsZero() && f.deleteTime.Before(erasedTime) && f.assignment.ID != "" && !f.isImported
	})
	if len(erased) == 0 {
		return nil
	}
	copies := s.scanDisks()
	for _, f := range erased {
		for _, c := range f.contents {
			if len(copies[c.serial]) > 0 {
				return fmt.Errorf("the status reports the deletes before %v as erased, but %s, deleted at %v, remains in %v", erasedTime, f.id, f.deleteTime, copies[c.serial])
			}
		}
	}
	return nil
}

var _ = register(&rarePaths, rarePath{name: "a replica gets holes", counter: "smalti_volume_hole_punches_total"})
