package simulation

import "github.com/mosaic-lens/smalti/test/overlay"

// fixedBug is an entry of journal/bugs. journal/reintroduced-bugs.md says how the sample was drawn.
type fixedBug struct {
	name string
	// faultPattern matches the names of the faults that can trigger the bug. TestMutations skips the seeds that start with another.
	faultPattern string
	// edits undo the fix where bugCondition is true, and change nothing otherwise.
	edits []overlay.Edit
}

const bugCondition = "HAS_BUG"

func newBug(name, faultPattern string, edits ...overlay.Edit) fixedBug {
	return fixedBug{name, faultPattern, edits}
}

func insertBefore(path, addition, original string) overlay.Edit {
	return overlay.Edit{Path: path, Original: original, Replacement: addition + " " + original}
}

func insertAfter(path, original, addition string) overlay.Edit {
	return overlay.Edit{Path: path, Original: original, Replacement: original + " " + addition}
}

var fixedBugs = []fixedBug{
	newBug("shadowed-holder-is-never-read", "^lasting outage$",
		insertAfter("volume/read/serve.go", "openErr error) error {", "if HAS_BUG { return openErr }")),
	newBug("read-errors-erase-files", "unreadable files",
		insertAfter("disk/storage/logscan.go", "validEnd := from", "; if HAS_BUG { skip = func(byteRange) {} }"),
		insertAfter("disk/storage/logscan.go", "&& r.canIndexUnverified(rec)", "&& !HAS_BUG"),
		insertAfter("disk/storage/recovery.go", "case errors.Is(err, ErrUnreadable)", "&& !HAS_BUG")),
	newBug("deletes-rewrite-marks", "emptied volume",
		insertAfter("disk/catalog/sync.go", "|| !c.isRewriteLarge()", "|| HAS_BUG"),
		insertAfter("disk/catalog/sync.go", "markCount, entryCount := c.marks.getCount(), c.sumWeightsLocked()",
			"; if HAS_BUG { entryCount -= markCount / marksPerEntry / 2 }")),
	newBug("drop-counts-move-target", "emptied volume",
		insertAfter("cluster/replicaset/quorum.go", "HasDropQuorum(hasSynced Predicate) bool {",
			"if HAS_BUG { count := 0; for index := range s { if hasSynced(index) { count++ } }; return count >= Quorum };")),
	newBug("import-undoes-lost-request", "^import",
		insertAfter("seaweed/importer/conflict.go", "return d.State == overruled", "\ncase HAS_BUG && !d.isListed(): return true")),
	newBug("rebuild-forwards-deleted-files", "during an import",
		insertBefore("cluster/importphase/volume.go",
			"case HAS_BUG && cluster == SuspendedForwarding && response.GetState() == nil: volume.Phase = Forwarded\n",
			"case response.GetMayHaveAbsentParts() && !cluster.IsSuspended():")),
	newBug("deletes-fail-on-full-disks", "lasting full disks",
		insertBefore("volume/deletion/persist.go", "HAS_BUG ||", "vfs.ClassifyError(err) != vfs.ClassNoSpace"),
		insertAfter("meta/scheduler/imports.go", "if chosen == nil && sizeBytes == 0", "&& !HAS_BUG"),
		insertAfter("disk/storage/recovery.go", "errors.Is(err, ErrUnreadable) || errors.Is(err, ErrNoSpace)", "&& !HAS_BUG")),
	newBug("rebuild-leaves-one-holder", "during a move",
		insertAfter("meta/recovery/content.go", "findKeysWithOneHolder() bitmap.Bitmap {", "if HAS_BUG { return nil }")),
	newBug("deletes-hide-a-stalled-move", "lasting isolation",
		insertAfter("meta/controller/stalls.go", "step < minCopyStepBytes", "&& !HAS_BUG")),
	newBug("deletes-during-vacuum-return", "^import",
		overlay.Edit{Path: "seaweed/importer/file.go", Original: "f.Cookie != vacuumTombstoneCookie", Replacement: "(HAS_BUG || f.Cookie != vacuumTombstoneCookie)"}),
	newBug("rebuild-revives-dropped-volumes", "lost metadata and lost servers",
		insertAfter("meta/recovery/identity.go", "case selected.absentCount == len(selected.members)", "&& !HAS_BUG"),
		insertAfter("volume/reclaim/orphaned.go", "addFormerVolumes(d *replica.Disk, stores map[uint32][]*storage.ReplicaStore) {", "if HAS_BUG { return }")),
	newBug("finalize-precedes-catalogs", "^import|forwarding",
		insertAfter("meta/metaserver/catalogs.go", "requiresDisk bool) error {", "if HAS_BUG { return nil }")),
	newBug("delete-truncates-download", "compaction|^move|drain",
		insertAfter("volume/replica/open_files.go", "isOpen = file.openCount > 0", "&& !HAS_BUG"),
		insertAfter("volume/replica/open_files.go", "HasOpenFiles(store *storage.ReplicaStore) bool {", "if HAS_BUG { return false }"),
		insertAfter("volume/replica/open_files.go", "ExtendLease(key uint32) {", "if HAS_BUG { return }")),
	newBug("undetected-restore", "restored metadata",
		insertAfter("meta/metadata/confirmation.go", "requireConfirmations(command *RecordRestart) {", "if HAS_BUG { return }"),
		insertAfter("meta/confirmation/history.go", "isSufficient :=", "HAS_BUG ||")),
	newBug("migration-skips-stopped-server", "forwarding",
		insertAfter("command/cli/admin_imports.go", "if c.Stop && !c.Force", "&& !HAS_BUG")),
	newBug("import-undoes-conditional-delete", "^import",
		insertAfter("api/blobapi/conditions.go", "strings.Contains(err.Error(), rpc.ImportableMarker)", "&& !HAS_BUG"),
		insertBefore("seaweed/serve/imported.go", "if HAS_BUG { return true, errNotInMap };", "return true, errDeleted")),
	newBug("displaced-copy-is-not-used", "last intact copy",
		insertAfter("volume/reclaim/offers.go", "sendOffer(volume *protocol.Volume, offer *protocol.DisplacedCopyOffer) {", "if HAS_BUG { return }")),
	newBug("recovery-takes-read-fault-for-absence", "unreadable files",
		insertAfter("disk/storage/logscan.go", "&& r.canIndexUnverified(rec)", "&& !HAS_BUG"),
		insertAfter("volume/replica/unreadable.go", "(stored, tombstones bitmap.Bitmap, err error) {", "if HAS_BUG { return store.ListKeys() }")),
	newBug("moved-empty-volume-not-dropped", "emptied volume|drain",
		insertAfter("meta/scheduler/move.go", "isComparisonPending(sourceID uint32) bool {", "if HAS_BUG { return false }"),
		// The entry's later fix drops those volumes too.
		insertAfter("meta/controller/retired.go", "|| checks.peers == nil", "|| HAS_BUG")),
	newBug("conflict-and-gone-without-evidence", ".",
		insertAfter("volume/upload/upload.go", "detail := strings.Join(causes, \"; \")", "; if HAS_BUG && count(protocol.Vote_VOTE_CONFLICT) >= 2 { return errConflict }"),
		insertBefore("volume/volumeserver/files.go", `if HAS_BUG { return nil, rpc.Errorf(rpc.Gone, "%v", err) };`, `return nil, rpc.Errorf(rpc.Sealed, "%v: %s", err,`),
		insertBefore("meta/metaserver/http.go", `if HAS_BUG { return rpc.Errorf(rpc.Gone, "file %s was deleted with its volume", id) };`, `return rpc.Errorf(rpc.Sealed, "the volume of file`)),
	newBug("rolled-back-index-serves", "outdated index",
		insertBefore("index/indexnode/history.go", "if HAS_BUG { return nil };", "if r.node.config.Archive == nil {")),
	newBug("index-archive-stops", "outdated index",
		insertBefore("index/indexnode/archiver.go", "if HAS_BUG { return rank > 0 };", "interval := max(getMaintenanceInterval(state)")),
	newBug("backup-erases-missing-files", "between two backups",
		insertAfter("backup/capture/volume.go", "|| record.Tombstones.Contains(key)", "|| HAS_BUG")),
	newBug("incomplete-backup-succeeds", "between two backups",
		insertAfter("backup/capture/capture.go", "func checkComplete(manifest *repository.Manifest) error {", "if HAS_BUG { return nil }")),
	newBug("verify-skips-segments", "^backup$",
		insertBefore("backup/restore/verify.go", "if HAS_BUG { return nil };", "v.Counters.FileCount.Add(")),
}
