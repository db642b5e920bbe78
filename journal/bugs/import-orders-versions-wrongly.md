# An import took an earlier version of a key for the later one

**Found by** following the leads of a model tester of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| An overwrite within 10 minutes of the imported one was missed after `weed fix` | The rebuilt index lacks overwritten needles, so its counts were lower | The importer reads the headers of the needles between the indexed ones, and counts them |
| A file that was deleted and uploaded again got 404 after `weed fix`, as at SeaweedFS | The rebuilt index has the tombstone last | The offsets order the two |
| A replica that had lost a delete brought the file back, if its clock was over 10 minutes ahead | That time overruled the counts | It now only causes a refusal |
| A file was imported from a replica whose clock was ahead, and which was then replaced. An overwrite or a delete next to a vacuum was ignored | Across revisions, only times decided | A version that all replicas have is applied, if each has it at a higher revision or a later time |
| A failed delete was imported from a replica that was then replaced, and hid the next upload | No other replica had its counts | The same |

A version with neither a higher revision nor a later time is never applied, so a restored replica undoes nothing until it is vacuumed.
Without the old masters, a replaced replica cannot be told from an unread one. The key is then refused, and `--switch` applies the version.

**Refuted.** A clock that steps back on one server did no harm with SeaweedFS 4.18.

**Tests.** The first four in `internal/importer/rejections_test.go`, and `TestEarlierTombstoneOfARebuiltIndexDeletesNoFile`.

**Cost.** One read in each pass for each needle that a rebuilt index omits, and about 80 bytes of history for each rejected version. Unmeasured. Release 0.2.0 ignores them.
If all replicas lose an imported request and are then vacuumed, the import follows them.
