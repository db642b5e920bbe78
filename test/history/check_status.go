package history

import (
	"slices"
	"time"
)

const (
	// CopyCount is the number of servers that hold each file of a healthy cluster.
	CopyCount = 3
	// MaxStatusAge is how long the status may be unaware of an upload or an outage.
	MaxStatusAge = 3 * time.Second
	// MaxDiskDetectionDelay is how long the status may be unaware of a failed disk.
	MaxDiskDetectionDelay = 30 * time.Second
)

// checkProbe checks an operation that tests the status, a permission or the listing.
func (c *Checker) checkProbe(o *Operation) {
	switch {
	case o.Kind == CheckStatus && o.Outcome == Failed && !c.hasNewOutage(o):
		c.addViolation(FailingUploads, nil, o)
	case o.Kind == CountCopies && o.Outcome == OK && !c.hasImpairedStorage(o):
		c.report.ScanCount++
	case o.Kind == FindFailedDisk && o.Outcome == NotFound:
		c.addViolation(UnreportedDisk, nil, o)
	case o.Kind == ProbeAccess && o.Outcome == OK:
		c.addViolation(UnauthorizedAccess, nil, o)
	case o.Kind == ReadOrphan && o.Outcome == OK && o.Flags&Excused == 0:
		c.addViolation(AbandonedFile, nil, o)
	}
}

// hasNewOutage reports whether an outage began during o or too shortly before it.
func (c *Checker) hasNewOutage(o *Operation) bool {
	return slices.ContainsFunc(c.latest.Faults, func(f Fault) bool { return f.Outage && f.overlaps(o) && f.Start > o.Start-MaxStatusAge })
}

func (c *Checker) hasImpairedStorage(o *Operation) bool {
	return slices.ContainsFunc(c.latest.Faults, func(f Fault) bool { return (f.ImpairsStorage || f.Outage) && f.overlaps(o) })
}

// checkCopies checks that no scan found too few copies of a file that was saved
// before the healthy status, and whose delete had not begun.
func (c *Checker) checkCopies(operations []*Operation) {
	upload := findFirstToEnd(operations, isAcknowledgedUpload)
	if upload == nil {
		return
	}
	for _, o := range operations {
		if o.Kind == CountCopies && o.Content == upload.Content && upload.End+MaxStatusAge < o.Start &&
			o.End < getFirstStart(operations, mayDelete) && !c.hasImpairedStorage(o) {
			c.addViolation(MissingCopies, operations, upload, o)
			return
		}
	}
}
