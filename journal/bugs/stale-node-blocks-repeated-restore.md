# A stale node can block a repeated restore of the index (open)

**Found by** a model tester of the index's fixes.

**Symptom.** A restore served, and its nodes stopped before they had archived their writes. The restore was repeated on four nodes. The fifth returned with its earlier directory before they started, and the index then answered 503, and asked for another restore.

**Cause.** A node without a majority archives its journal, so that the last writes of a lost index survive. The first restore's history thereby enters the archive after the waivers of the second were written, and the new nodes take it for a sign of their own rollback.

**Not fixed.** No attempt was made. The new nodes cannot ignore a history that their waiver lacks, since outdated disks look the same. Nothing is lost, and the status names the remedy.

**Test.** The expected failure in `TestRepeatedRestoreServesAfterAStaleNodeHasArchived`.
