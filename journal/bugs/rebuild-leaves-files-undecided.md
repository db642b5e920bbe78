# A rebuild without one server leaves the last uploads undecided

**Found by** a model tester of the known limits. The bug is open.

**How it shows.** A file is uploaded in the last 0.4 s before a power loss, and the metadata is rebuilt without one of its servers. The two present copies are equal and have no commit mark. The file gets 503 until a rebuild with that server, or a waiver. The status fails, and names both.

**No fix.** In one execution, content X is saved on all three replicas. In another, X reaches replicas 1 and 2 and fails, a later attempt saves Y on 2 and 3, and disk 2 is restored to before that.
Without the metadata and disk 3, both leave the same bytes, and serving X is a wrong answer in the second. Only a sync of the commit mark before each 201 would tell them apart, unless the restore takes the mark too.

**Test.** `TestRebuildWithoutOneServerServesTheLastUpload` expects the failure.
