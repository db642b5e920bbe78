# Concurrent DeleteObjects collapsed the name index

**Found by** a model tester of request histories.

**Symptom.** Without a fault, 96 callers that each deleted 1,000 distinct keys got fewer successes than one caller, and 503 after 10 s. A PUT at another gateway took up to 9 s.

**Cause.** Fences made each delete save a row, so this load exceeded the capacity of the index. Five things then added to it.

| Cause | Fix |
|---|---|
| Names that share a fence overtook each other | A fence has a sequence for each of its last four names, and one for all others, which a dropped name raises. No name's sequence falls, so every late write is still refused |
| The gateway's limit counted 1,000 keys as one call | It counts the keys. That also bounds the operations that return to the queue after a probe |
| A probed request went to the front of the queue, so later ones delayed it until it had used all its probes | The queue keeps the order of arrival |
| From 250 ms on, a command was hedged to further nodes, and each node read the rows of every copy | The hedge delay follows the latency up to 700 ms, unless the node is silent. A node prefetches no rows for a large batch that it has applied |
| The full batches of ten gateways took longer than their timeout | A gateway halves its batches after one that took 700 ms, and enlarges them after one under 500 ms |

**Failed attempts.** The first three fixes alone left PUTs at over 3 s. A weight of one for each 8 or 32 keys let a new gateway admit 33 or 128 requests, and a lower initial limit coincided with more refusals of single deletes.

**Regression,** found by a model tester of this fix. One DeleteObjects whose client had become unreachable kept its weight during the probe, so all deletes at its gateway got 503 for 10 s. A delete now stops counting after 400 ms of a probe, and counts again when the probe ends. Requests with several keys also have their own limit, so they cannot take that of single deletes. `TestBulkDeleteDelaysOnlyBulkDeletesAndNotWhileItWaitsForItsClient` in `client` shows both.

**Measured** once each, for 10 s, on 8 cores of a saturated machine, so the figures are rough.

| Callers | DeleteObjects 200 / 503 | Median | Longest PUT at another gateway |
|---|---|---|---|
| 96 at 3 gateways, before (two runs) | 44 / 75 and 166 / 64 | 10.2 and 6.3 s | 6.9 and 7.4 s |
| 96 at 3 gateways | 262 / 923 | 0.8 s | 2.2 s |
| 200 at 10 gateways | 181 / 1,663 | 0.9 s | 2.3 s |
| 1 | 151 / 0 | 0.06 s | 0.1 s |

4,000 callers with single PUTs or deletes caused no collapse, before or after.

**Tests.** `TestSharedFenceRefusesEveryLateWriteAndSparesOtherNames` in `internal/index/names`, `TestLimitOfDeletesCountsTheirKeys` in `client`, `TestLaterRequestsDoNotStarveAProbedOne` and `TestBatchesShrinkUntilTheIndexAppliesThemInTime` in `internal/index/indexclient`, `TestRepeatedBatchIsNotPrefetched` in `internal/index/indexnode`, and `TestGatewaySendsEachCommandOnceToAnOverloadedIndex` in `test/indexnode`.

**Cost.** About 50 bytes for each fence. Release 0.4.0 saves no row for a key that does not exist, and served 785 to 1,342 of these requests without a refusal; that rate does not return.
While commands are slow, a node that answers pings but no commands delays one by up to 700 ms instead of 250 ms.
