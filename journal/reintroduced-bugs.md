# Does the simulation find bugs that were already fixed?

A simulation that passes shows little until it is known to fail on real bugs. The goal: it finds 15 of 20 fixed bugs, drawn at random, when each is reintroduced.

## The draw

This section was committed before any drawn entry was read or tried.

- The population is the 105 of 234 entries in `bugs/` whose subject does not say "(open)", and matches this expression, ignoring case:
  `\b(replicas?|cop(y|ies)|repairs?|delete[sd]?|tombstones?|move[sd]?|targets?|rebuilds?|recovery|import(s|ed|er)?|migration)\b`
- The order is that of Python's `random.Random(35).shuffle` on the sorted names, without `.md`. No other seed was tried.
- The sample is the first 20. Only a bug whose code no longer exists is replaced, by the next in the order.
- A bug is found if an ordinary seed, without `-fault`, violates an invariant with it and passes without it.

The whole population, in that order:

1. [returning-replicas-lose-import-state](bugs/returning-replicas-lose-import-state.md)
2. [shadowed-holder-is-never-read](bugs/shadowed-holder-is-never-read.md)
3. [read-errors-erase-files](bugs/read-errors-erase-files.md)
4. [deletes-rewrite-marks](bugs/deletes-rewrite-marks.md)
5. [drop-counts-move-target](bugs/drop-counts-move-target.md)
6. [import-undoes-lost-request](bugs/import-undoes-lost-request.md)
7. [rebuild-forwards-deleted-files](bugs/rebuild-forwards-deleted-files.md)
8. [deletes-fail-on-full-disks](bugs/deletes-fail-on-full-disks.md)
9. [rebuild-leaves-one-holder](bugs/rebuild-leaves-one-holder.md)
10. [deletes-hide-a-stalled-move](bugs/deletes-hide-a-stalled-move.md)
11. [deletes-during-vacuum-return](bugs/deletes-during-vacuum-return.md)
12. [rebuild-revives-dropped-volumes](bugs/rebuild-revives-dropped-volumes.md)
13. [finalize-precedes-catalogs](bugs/finalize-precedes-catalogs.md)
14. [delete-truncates-download](bugs/delete-truncates-download.md)
15. [undetected-restore](bugs/undetected-restore.md)
16. [migration-skips-stopped-server](bugs/migration-skips-stopped-server.md)
17. [import-undoes-conditional-delete](bugs/import-undoes-conditional-delete.md)
18. [displaced-copy-is-not-used](bugs/displaced-copy-is-not-used.md)
19. [restored-map-has-importer-garbage](bugs/restored-map-has-importer-garbage.md)
20. [recovery-takes-read-fault-for-absence](bugs/recovery-takes-read-fault-for-absence.md)
21. [moved-empty-volume-not-dropped](bugs/moved-empty-volume-not-dropped.md)
22. [conflict-and-gone-without-evidence](bugs/conflict-and-gone-without-evidence.md)
23. [drop-counts-absent-replicas](bugs/drop-counts-absent-replicas.md)
24. [rebuild-answers-404](bugs/rebuild-answers-404.md)
25. [import-of-tiny-files-starts-over](bugs/import-of-tiny-files-starts-over.md)
26. [displaced-file-hides-intact-copy](bugs/displaced-file-hides-intact-copy.md)
27. [deletes-rewrite-tombstone-bitmaps](bugs/deletes-rewrite-tombstone-bitmaps.md)
28. [rebuild-forgets-import-settings](bugs/rebuild-forgets-import-settings.md)
29. [absent-part-counts-as-dropped](bugs/absent-part-counts-as-dropped.md)
30. [lowered-replication-loses-files](bugs/lowered-replication-loses-files.md)
31. [rebuild-forgets-mount-points](bugs/rebuild-forgets-mount-points.md)
32. [orphan-list-has-needed-chunks](bugs/orphan-list-has-needed-chunks.md)
33. [retired-target-trusts-corrupt-copies](bugs/retired-target-trusts-corrupt-copies.md)
34. [marks-of-deleted-files](bugs/marks-of-deleted-files.md)
35. [lost-tombstone-at-equal-revisions](bugs/lost-tombstone-at-equal-revisions.md)
36. [stale-cached-locations](bugs/stale-cached-locations.md)
37. [replaced-source-erases-last-copy](bugs/replaced-source-erases-last-copy.md)
38. [second-import-undoes-deletes](bugs/second-import-undoes-deletes.md)
39. [verified-replica-with-older-files](bugs/verified-replica-with-older-files.md)
40. [rebuild-undoes-deletes](bugs/rebuild-undoes-deletes.md)
41. [stale-locations](bugs/stale-locations.md)
42. [retired-target-at-cluster-version-1](bugs/retired-target-at-cluster-version-1.md)
43. [skipped-ids-stop-forwarding](bugs/skipped-ids-stop-forwarding.md)
44. [unrecorded-deletes-before-finalize](bugs/unrecorded-deletes-before-finalize.md)
45. [drop-without-secret](bugs/drop-without-secret.md)
46. [import-keeps-file-of-replaced-replica](bugs/import-keeps-file-of-replaced-replica.md)
47. [unused-id-fails-other-deletes](bugs/unused-id-fails-other-deletes.md)
48. [repair-loop](bugs/repair-loop.md)
49. [drain-overlooks-source-of-move](bugs/drain-overlooks-source-of-move.md)
50. [import-miscounts-replicas](bugs/import-miscounts-replicas.md)
51. [drain-reported-done](bugs/drain-reported-done.md)
52. [replica-retired-twice](bugs/replica-retired-twice.md)
53. [empty-parts-share-three-disks](bugs/empty-parts-share-three-disks.md)
54. [vacuum-hides-direct-deletes](bugs/vacuum-hides-direct-deletes.md)
55. [drop-erases-missed-file](bugs/drop-erases-missed-file.md)
56. [move-target-acknowledges-delete](bugs/move-target-acknowledges-delete.md)
57. [rebuild-misses-file-with-corrupt-headers](bugs/rebuild-misses-file-with-corrupt-headers.md)
58. [finished-import-drops-repeated-deletes](bugs/finished-import-drops-repeated-deletes.md)
59. [delete-during-comparison-gets-503](bugs/delete-during-comparison-gets-503.md)
60. [rebuild-compares-revisions-of-two-logs](bugs/rebuild-compares-revisions-of-two-logs.md)
61. [void-tombstone-answers-404](bugs/void-tombstone-answers-404.md)
62. [changes-between-import-passes](bugs/changes-between-import-passes.md)
63. [test-corrupts-unused-copy](bugs/test-corrupts-unused-copy.md)
64. [recorded-deletes-stop-volume-servers](bugs/recorded-deletes-stop-volume-servers.md)
65. [import-follows-outdated-replicas](bugs/import-follows-outdated-replicas.md)
66. [stalled-moves](bugs/stalled-moves.md)
67. [second-cluster-tombstones-delete-files](bugs/second-cluster-tombstones-delete-files.md)
68. [rebuild-forgets-replaced-content](bugs/rebuild-forgets-replaced-content.md)
69. [delete-ends-later-requests](bugs/delete-ends-later-requests.md)
70. [disks-mounted-in-turn-lose-files](bugs/disks-mounted-in-turn-lose-files.md)
71. [restarting-copy-never-stalls](bugs/restarting-copy-never-stalls.md)
72. [deletes-wait-for-a-cut-off-rack](bugs/deletes-wait-for-a-cut-off-rack.md)
73. [delete-fails-when-move-ends](bugs/delete-fails-when-move-ends.md)
74. [import-orders-versions-wrongly](bugs/import-orders-versions-wrongly.md)
75. [emptied-volume-move-never-ends](bugs/emptied-volume-move-never-ends.md)
76. [blocked-server-stays](bugs/blocked-server-stays.md)
77. [dead-replica-prevents-renewal](bugs/dead-replica-prevents-renewal.md)
78. [retired-target-rereads-its-volume](bugs/retired-target-rereads-its-volume.md)
79. [unparsable-head-blocks-delete](bugs/unparsable-head-blocks-delete.md)
80. [bulk-deletes-on-full-disks](bugs/bulk-deletes-on-full-disks.md)
81. [lost-file-stops-repair](bugs/lost-file-stops-repair.md)
82. [rebuild-ignores-reinstated-proof](bugs/rebuild-ignores-reinstated-proof.md)
83. [second-import-is-not-listed](bugs/second-import-is-not-listed.md)
84. [rm-wrong-column](bugs/rm-wrong-column.md)
85. [rebuild-lowers-version](bugs/rebuild-lowers-version.md)
86. [address-change-fails-long-upload](bugs/address-change-fails-long-upload.md)
87. [second-recovery-ids](bugs/second-recovery-ids.md)
88. [delete-without-a-record-on-full-disks](bugs/delete-without-a-record-on-full-disks.md)
89. [reissued-id-delete](bugs/reissued-id-delete.md)
90. [late-disk-loses-replicas](bugs/late-disk-loses-replicas.md)
91. [returned-garbage-deletes-guard](bugs/returned-garbage-deletes-guard.md)
92. [forwarded-deletes-return](bugs/forwarded-deletes-return.md)
93. [rebuild-revives-deletes](bugs/rebuild-revives-deletes.md)
94. [dead-target-stops-repair](bugs/dead-target-stops-repair.md)
95. [recovery-misses-servers](bugs/recovery-misses-servers.md)
96. [fault-check-rejects-unchecked-cookie](bugs/fault-check-rejects-unchecked-cookie.md)
97. [pauses-hide-stalled-target](bugs/pauses-hide-stalled-target.md)
98. [full-disks-erase-tombstones](bugs/full-disks-erase-tombstones.md)
99. [deletes-saturate-the-servers](bugs/deletes-saturate-the-servers.md)
100. [import-trusts-damaged-replica](bugs/import-trusts-damaged-replica.md)
101. [status-healthy-with-two-copies-in-a-rack](bugs/status-healthy-with-two-copies-in-a-rack.md)
102. [deletes-restart-a-retired-comparison](bugs/deletes-restart-a-retired-comparison.md)
103. [targets-count-as-replicas](bugs/targets-count-as-replicas.md)
104. [import-takes-silence-for-full-disks](bugs/import-takes-silence-for-full-disks.md)
105. [rebuilds-misjudge-absent-parts](bugs/rebuilds-misjudge-absent-parts.md)

## The sample

Numbers 1 and 19 concern the restore of import state from returning disks. That code is gone, since such disks are fenced, so 21 and 22 replace them.
[`fixed_bugs_test.go`](../test/simulation/fixed_bugs_test.go) has the edits. For an entry with several fixes, they undo the main ones, not each. The edit of 21 also undoes the later fix that would hide it.

## First try: 0 of 20

No seed from 1 to 30 failed, with three rounds each. To save CPU time, 19 bugs were enabled together, and `undetected-restore` alone. More seeds might have found some.

Every fault ended before liveness was checked, SeaweedFS had one replica and no vacuum, and nothing checked a 409, a stall or a slow download.

## Second try: 11 of 20. Third try: 15 of 20

The additions were written with the bugs known, so these scores do not estimate the share of unknown bugs that the simulation finds. Only the first try does.
Each bug ran on the first round of those ordinary seeds whose first fault is relevant, so the seed is an upper bound of the first that fails. Each seed passed without its bug.
The seeds are those of `44951467`, apart from the last row's. Every later change moves them, and `make simulate-system-mutations` was not run as a whole.

| Bug | Try | Seed | Addition |
|---|---|---|---|
| `conflict-and-gone-without-evidence` | 2 | 1 | Another content for each replica; refusals must be true |
| `import-undoes-lost-request` | 2 | 8 | Old replicas that lose deletes, and vacuums |
| `finalize-precedes-catalogs` | 2 | 8 | An acknowledged forwarding must be synced on a volume disk |
| `import-undoes-conditional-delete` | 2 | 8 | Conditional deletes. It shows the entry's second symptom |
| `migration-skips-stopped-server` | 2 | 42 | An early `forward --stop` |
| `read-errors-erase-files` | 2 | 62 | Restarts with unreadable files |
| `delete-truncates-download` | 2 | 78 | A receive window; downloads must finish |
| `displaced-copy-is-not-used` | 2 | 103 | All copies but that of a stopped server become corrupt |
| `deletes-hide-a-stalled-move` | 2 | 105 | A lasting isolation; stalls must be reported |
| `deletes-during-vacuum-return` | 2 | 232 | Direct deletes at SeaweedFS, and vacuums |
| `undetected-restore` | 3 | 37 | A restore just after an upload |
| `moved-empty-volume-not-dropped` | 3 | 124 | Empty sealed volumes must be dropped |
| `shadowed-holder-is-never-read` | 3 | 372 | The disks of two servers move to a third |
| `rebuild-leaves-one-holder` | 3 | 946 | A rebuild during a move, whose learner then stops |
| `deletes-fail-on-full-disks` | 2 | 446 | Lasting full disks. In the third try, over 100 runs missed it, until the catalog's reserve was scaled from 64 to 2 KiB |

| Missed | Runs | Likely reason |
|---|---|---|
| `deletes-rewrite-marks` | 0 | It needs millions of files, and a model of bandwidth |
| `rebuild-forwards-deleted-files`, `rebuild-revives-dropped-volumes` | 30, 40 | All three replicas of one volume must be absent |
| `recovery-takes-read-fault-for-absence` | 30 | Whole files are unreadable, never single sectors |
| `drop-counts-move-target` | 20 | It needs a move, two stopped voters, an emptied volume and a restore |

## Release 0.4.0: 15 of 20

The stripes, the name index and their faults moved every seed. All 20 edits still applied.
Running every seed would spend 20 CPU hours on the missed bugs, so each bug now names its relevant faults, and seeds that start with another are skipped. That leaves about one in 50.

| Seeds | Found |
|---|---|
| 1 to 50 | `conflict-and-gone-without-evidence` (1), `finalize-precedes-catalogs` and `migration-skips-stopped-server` (5), `import-undoes-lost-request` and `import-undoes-conditional-delete` (9), `delete-truncates-download` (12), `read-errors-erase-files` (27), `undetected-restore` (33), `displaced-copy-is-not-used` (39), `deletes-fail-on-full-disks` (40) |
| 51 to 1,000 | `moved-empty-volume-not-dropped` (125), `deletes-during-vacuum-return` (244), `shadowed-holder-is-never-read` (417), `deletes-hide-a-stalled-move` (502) |
| Above | `rebuild-leaves-one-holder` (3,054) |

The same five as before were missed, on seeds 1 to 1,000. The first pass found 13. It had tried the shadowed holder on swapped disks, although only a lasting outage moves two disks to one server,
and 1,000 seeds were too few for the single holder. Those two were then run by themselves, and the limit rose to 4,000 seeds. So the score has no margin, and another commit may find 14.

## Wrong guesses

| Symptom | Guess | Cause |
|---|---|---|
| Ids that were never saved kept a 503 | Over 4,096 uncommitted copies, or a store that was never created | Voters that were removed before the finalize left no record that they had no uncommitted copy |
| A saved file was unreadable with one server down | The rebuild during a move | That seed had no rebuild: two replicas were on one server, and only one could confirm the volume. In three others, the rebuild had itself gone without a server |
| Deleted bytes stayed in a replica without garbage | The accounting of punched holes | From reading the code: a load of the file states learned of the delete first, so the feed skipped its tombstone |
| Seeds are slow | One hot function | The profile is flat: the log has 14% and the controller 9%. Nothing was changed |

## What the invariants do not demand

- A rebuild with every disk may leave a moved volume incomplete, as in 3 of 600 seeds. It counts former replicas by their disks, and a disk can have had two. The operator may waive such volumes.
- A file with competing contents may stay undecided after a rebuild in the round of its upload.
- One seed in about 2,000 reported a stalled move only after 90 to 105 s. That seed was not examined. Two causes can give this result. Any copy to the
  target restarts the 30 s, and the invariant then overlooked one that ended between two of its polls; it now counts that. And a metadata node measures
  a stall from its own start, which `TestStalledMoveIsReportedByARestartedMetadataNode` shows as an expected failure.

## New bugs, fixed

- In a dropped volume, the repeat of a conditional delete got 404 instead of 202, at volume servers and at gateways.
- An interrupted write of a displaced copy left `displaced.tmp`, which kept the bytes of a deleted file.
- The first three causes above.
- With three replicas on one server, the move of the first made the others look well placed, and could not end without them.
- A waiver kept a cutover whose map only lost disks had.
- The source of a move that restarted during it was erased without a comparison, although all other copies had become corrupt meanwhile.
