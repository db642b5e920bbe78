# The fault check left a disk full

**Found by** the fault check itself, with the seed 319256429926504538.

**Symptom.** `status --check` reported a nearly full disk for three minutes. Its rack had lost power about 20 ms after the end of the fault "full disk".

**Cause.** The check removed its filler file without a sync. On XFS, a shutdown after such a removal brings the file back. The status was right.

**Fix.** `Disk.Fill` syncs the directory after the removal. No limit, workload or seed has changed.

**Test.** None of its own. On a loop device, the file returned after a shutdown without the sync, and did not with it.
