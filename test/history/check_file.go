package history

import (
	"cmp"
	"slices"
	"time"
)

// A file only moves forward: absent, saved with one content, deleted. So its
// operations are linearizable exactly if some instant of saving and some later
// instant of deletion fit them all, and comparing the extremes of their times
// decides that without a search.

// provesPresence reports whether the file was saved and not deleted at some
// instant during o.
func provesPresence(o *Operation) bool { return o.Outcome == OK && o.Kind != Delete }

// provesDeletion reports whether the file was deleted by the end of o.
func provesDeletion(o *Operation) bool {
	return o.Outcome == Gone || o.Outcome == OK && o.Kind == Delete
}

func mayDelete(o *Operation) bool {
	return o.Kind == Delete && (o.Outcome == OK || !o.Outcome.IsDefinite())
}

// maySave includes Gone, which is also the answer to an upload that was saved
// and then deleted while it was in progress.
func maySave(o *Operation) bool {
	return o.Kind == Upload && (o.Outcome == OK || o.Outcome == Gone || !o.Outcome.IsDefinite())
}

func isAcknowledgedUpload(o *Operation) bool { return o.Kind == Upload && o.Outcome == OK }

// checkFiles checks and forgets the files of a volume that are deleted; at the
// end of the history, all of them.
func (c *Checker) checkFiles(volume *volumeState) {
	operations := listPointers(volume.fileOperations)
	slices.SortFunc(operations, func(a, b *Operation) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Start, b.Start))
	})
	volume.fileOperations = nil
	for first, last := 0, 0; first < len(operations); first = last {
		for last < len(operations) && operations[last].Key == operations[first].Key {
			last++
		}
		file := operations[first:last]
		if c.horizon == Never || c.isSettled(file) {
			c.checkFile(file)
			volume.deletedKeys.add(file[0].Key)
			continue
		}
		for _, o := range file {
			volume.fileOperations = append(volume.fileOperations, *o)
		}
	}
}

// isSettled reports whether the file is deleted and no later operation overlaps
// the given ones. Their verdict is then final, and checkDeletedFile suffices for
// the later ones. A file is kept if it has a conflicting upload, to explain a late
// conflict, or a delete that is yet to succeed, for checkWriteHadMajority.
func (c *Checker) isSettled(operations []*Operation) bool {
	_, deletion := findLifetime(operations)
	isAcknowledged := slices.ContainsFunc(operations, func(o *Operation) bool { return o.Kind == Delete && o.Outcome == OK })
	return deletion != nil && !slices.ContainsFunc(operations, func(o *Operation) bool {
		return o.End >= c.horizon || o.Kind == Delete && !isAcknowledged || o.Kind == Upload && hasConflictingUpload(operations, o)
	})
}

// checkDeletedFile checks an operation that began after its file was settled.
func (c *Checker) checkDeletedFile(o *Operation) {
	if provesPresence(o) {
		c.addViolation(ReappearedFile, nil, o)
	} else if o.Outcome == Conflict {
		c.addViolation(UnfoundedAnswer, nil, o)
	}
}

// checkFile checks the operations on one file, which are ordered by start.
func (c *Checker) checkFile(operations []*Operation) {
	uploadStart := c.checkContent(operations)
	c.checkLifetime(operations, uploadStart)
	c.checkWriteHadMajority(operations, Upload)
	c.checkWriteHadMajority(operations, Delete)
	c.checkCopies(operations)
}

// checkContent checks that the file has one content, which a client uploaded.
// It returns the earliest time at which that content can have been saved.
func (c *Checker) checkContent(operations []*Operation) (uploadStart time.Duration) {
	first := findFirstToEnd(operations, func(o *Operation) bool { return provesPresence(o) && o.Content != 0 })
	uploadStart = getFirstStart(operations, func(o *Operation) bool {
		return maySave(o) && (first == nil || o.Content == first.Content)
	})
	for _, o := range operations {
		switch {
		case provesPresence(o) && o.Content != 0 && o.Content != first.Content:
			c.addViolation(WrongContent, operations, first, o)
		case o == first && uploadStart == Never:
			c.addViolation(WrongContent, operations, o)
		case provesPresence(o) && o.End < uploadStart:
			c.addViolation(UnfoundedAnswer, operations, o)
		case o.Outcome == Conflict && !hasConflictingUpload(operations, o):
			c.addViolation(UnfoundedAnswer, operations, o)
		default:
			continue
		}
		break
	}
	return uploadStart
}

// hasConflictingUpload reports whether other content was sent before upload ended.
// Two racing uploads may each be refused, so the other need not have succeeded.
func hasConflictingUpload(operations []*Operation, upload *Operation) bool {
	return slices.ContainsFunc(operations, func(o *Operation) bool {
		return o.Kind == Upload && o.Content != upload.Content && o.Start <= upload.End
	})
}

// findLifetime returns the first proofs of the file's presence and of its
// deletion. Either may be nil.
func findLifetime(operations []*Operation) (presence, deletion *Operation) {
	presence = findFirstToEnd(operations, provesPresence)
	// Once the file is known to be saved, "not found" can only mean deleted.
	return presence, findFirstToEnd(operations, func(o *Operation) bool {
		return provesDeletion(o) || o.Outcome == NotFound && presence != nil && o.Start > presence.End
	})
}

// checkLifetime checks that the file is present from the first proof of its
// presence until a delete, and never after.
func (c *Checker) checkLifetime(operations []*Operation, uploadStart time.Duration) {
	presence, deletion := findLifetime(operations)
	if deletion == nil {
		return
	}
	if deletion.End < getFirstStart(operations, mayDelete) {
		switch {
		case presence == nil:
			c.addViolation(UnfoundedAnswer, operations, deletion)
		case slices.ContainsFunc(operations, isAcknowledgedUpload):
			c.addViolation(LostFile, operations, presence, deletion)
		default:
			c.addViolation(UnstableFile, operations, presence, deletion)
		}
		return
	}
	for _, o := range operations {
		if provesPresence(o) && max(o.Start, uploadStart) > deletion.End {
			c.addViolation(ReappearedFile, operations, deletion, o)
			return
		}
	}
}

// checkWriteHadMajority checks that the file's upload or delete did not both
// begin and succeed while no metadata majority existed. A repeated write is
// exempt, since its answer needs no commit.
func (c *Checker) checkWriteHadMajority(operations []*Operation, kind Kind) {
	success := findFirstToEnd(operations, func(o *Operation) bool { return o.Kind == kind && o.Outcome == OK })
	if success == nil || success.Flags&AtOldCluster != 0 {
		return
	}
	start := getFirstStart(operations, func(o *Operation) bool { return o.Kind == kind })
	for i := range c.cuts {
		if f := &c.cuts[i]; f.CutStart < start && success.End < f.CutEnd && f.affects(success.Node) {
			c.addViolation(MinorityWrite, operations, success)
		}
	}
}
