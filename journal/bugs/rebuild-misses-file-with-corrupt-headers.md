# A rebuild took a saved file for a failed upload

**Found by** a model tester. The model that fixed it found the further cases with a matrix of 32 simulated ones.

**Symptom.** Every present replica had a corrupt record header for a file, and the intact copy was absent or retired. After a rebuild of the metadata, the file got 404 or 503 even once that copy had returned.
`ls --uncommitted` could list it, with a healthy status.

| Cause | Fix |
|---|---|
| A replay of the log skips such a record, and the rebuild read commit marks only for stored keys | A marked key without a record counts as an unreadable copy |
| A verification dropped the marks before the index was durable | The index is synced first |
| The rebuild committed no file that only a retired replica could supply | That replica joins a move. A verified one also proves the files that no member lists |
| An absent replica is no holder, so it waited for holders that could not read their copies | It becomes one if its catalog proves its copy, and no replica identifies other content |
| An undecided file needed two equal copies | One copy and another replica's mark suffice |
| A retired replica offered no file that lacked holders | It offers those that its catalog proves |
| A returning replica counted a missed file as uncommitted | With a proof, it is one of the "files that the metadata lacks": the status fails, and it is not listed |

On real processes, 10 of 10 such files of sealed volumes got 503 after the return before the fix, and 200 with it. The matrix now passes but for one case.

**What remains.** The present replicas may have no trace of the key: no mark, because the volume is verified or from before cluster version 3, and no index entry, because the index was lost too or never synced.
A corrupt header at the end of a log is then the same as a torn append, which any power loss leaves. To doubt those would give 503 to every unsaved id after an ordinary rebuild with one absent server.
So the file gets 404 until a rebuild with its intact copy. That copy is kept, [also on a retired replica](drop-erases-missed-file.md).

**Tests.** `test/fencing/corrupt_header_test.go`, with two expected failures for what remains.

**Cost.** One checkpoint and sync of the index for each replica after its seal; not measured. `StoredReplica` has one more field.
