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
[`experiments/lasting-faults`](../experiments/lasting-faults/README.md) has the edits, and the additions below. For an entry with several fixes, they undo the main ones, not each. The edit of 21 also undoes the later fix that would hide it.

## First try: 0 of 20

No seed from 1 to 30 failed, with three rounds each. To save CPU time, 19 bugs were enabled together, and `undetected-restore` alone. More seeds might have found some.

Every fault ended before liveness was checked, SeaweedFS had one replica and no vacuum, and nothing checked a 409, a stall or a slow download.

## Second try: 11 of 20, which misses the goal

The additions were written with the bugs known, so this score does not estimate the share of unknown bugs that the simulation finds.
Each bug ran only on ordinary seeds with a relevant fault, so the seed is an upper bound of the first that fails. Each seed passed without its bug.
The seeds are from before the removal of the last three failed attempts below, which changed what every seed does. They were not measured again.

| Bug | Seed | Addition |
|---|---|---|
| `read-errors-erase-files` | 1 | Restarts with unreadable files |
| `conflict-and-gone-without-evidence` | 1 | Another content for each replica; refusals must be true |
| `import-undoes-lost-request` | 2 | Old replicas that lose deletes, and vacuums |
| `displaced-copy-is-not-used` | 2 | All copies but that of a stopped server become corrupt |
| `delete-truncates-download` | 2 | A receive window; downloads must finish |
| `finalize-precedes-catalogs` | 3 | An acknowledged forwarding must be synced on a volume disk |
| `deletes-hide-a-stalled-move` | 4 | A lasting isolation; stalls must be reported |
| `import-undoes-conditional-delete` | 4 | Conditional deletes. It shows the entry's second symptom |
| `migration-skips-stopped-server` | 6 | An early `forward --stop` |
| `deletes-fail-on-full-disks` | 30 | Lasting full disks |
| `deletes-during-vacuum-return` | 279 | Direct deletes at SeaweedFS, and vacuums |

| Missed | Runs | Reason |
|---|---|---|
| `undetected-restore` | 18 | Unknown. All had a restore; a later defense may hide the edit |
| `shadowed-holder-is-never-read`, `rebuild-leaves-one-holder` | 12, 15 | The only failing seed of each also failed without the bug |
| `moved-empty-volume-not-dropped` | 32 | No invariant requires a drop |
| `deletes-rewrite-marks` | 0 | It needs millions of files, and a model of bandwidth |
| `rebuild-forwards-deleted-files`, `rebuild-revives-dropped-volumes` | 0 | They need three absent replicas |
| `drop-counts-move-target`, `recovery-takes-read-fault-for-absence` | 0 | No addition aimed at them |

## Failed attempts

These additions failed without any reintroduced bug, and are not in the simulation. No cause was found, so each may be a bug of the product.

| Addition | Failure |
|---|---|
| Two of three disasters interrupt an import or a drain | In 2 of 50 seeds, the status kept "Disks with drops or files that the metadata lacks". In 1, `accept-loss` was refused after the declaration. In 1 of 21 others, a deleted file stayed in a replica that reported no garbage |
| The disks of two servers move to a third, and they get new ones | A move made no progress for four minutes, and its volume kept two copies |
| A rebuild during a move, whose target then stops | A saved file was unreadable for four minutes, with only that server down |
| Empty sealed volumes must be dropped | It failed with the bug, but also in 2 of 21 seeds without it, both with a power loss of many machines. With an exception for recorded restarts, it never failed |

## New bugs, fixed

- In a dropped volume, the repeat of a conditional delete got 404 instead of 202, at volume servers and at gateways.
- An interrupted write of a displaced copy left `displaced.tmp`, which kept the bytes of a deleted file.
