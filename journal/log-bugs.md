# Bugs in the log, real and deliberate

A check that has never failed proves little. This entry lists what the checks of the log found, and what they find when a bug is
put there on purpose.

## Real bugs

**A slow owner and its revoker preempted each other forever.** Liveness; simulator seed 3514 at the time. Of three nodes, the
owner could reach only the revoker, so its quorum needed its own slow disk. It heard of each revocation at once and rejoined at
once, which canceled the revoker's Prepare. Its backoff never grew, because revocations were far enough apart to look like
separate incidents. The healthy majority applied nothing for 10 s. An owner now waits until the revoker has moved its lane past
the frontier. The first regression test passed with the fix removed, since its revoker was too fast; the deliberate-bug run
showed that, and `TestSlowOwnerLetsRevokerFinish` now fails without the fix.

**A lookup could report a file as saved that never was.** Linearizability; seed 12743 at the time. A lookup's read round ended.
Then the file was deleted, and then an upload of it was committed, whose client was told that the file is gone. The commit reached
the lookup's node before the delete, from another lane, and the lookup read "saved". States converge in any order, but a reader
between two joins can see one that no sequential order has. The design had this flaw, and so did the metadata server. "Saved" now
needs a round that started after the commit was applied, which costs a second round only when a lookup races the commit
(`TestLookupIgnoresCommitThatOvertookDelete`).

**Old read requests stopped all commits for 1.4 s.** Found with 600 volume servers on separate machines, 3 s after a partition
healed. TCP delivered thousands of requests from abandoned connections, and each made its receiver scan up to 65,536 entries. The
simulator charges nothing for CPU time, so it could not see this. With a cap of 512 entries the gap was 22 ms. The reply now
checks that cap by binary search, before any scan (`TestReadFarBehindIsAnsweredWithoutScan`).

**A lane stopped permanently after its slots were chosen twice.** Liveness; seed 187255 at the time, the only failure in 87,255
consecutive seeds. A node remembered the Commit that covered the most slots, to apply it to entries that arrive late. The one node
that knew the values lost its disk, a revoker chose the same slots again, and its Commit covered no more than the old one and was
ignored. Any later slot would have cured it, but the window was full. Commits are now compared by ballot first
(`TestSlotChosenAgainIsLearned`).

No run found two nodes that disagreed, a lost command or a repeated id.

**A returning node stalled the healthy ones.** After a pause of 10 s, commits at the other nodes waited for up to 340 ms, also on a memory
file system. We had attributed the 155 ms of an earlier run to a loaded machine. A profile of the 600 ms after the return showed the healthy
nodes' goroutines mostly encoding fetch replies. The returning node read its replies late, asked again after each timeout, and followed up every
reply that brought news, so streams of 1 MiB fetches multiplied. Only the last request is followed up now, and a reply has 64 KiB: 29 ms
in the same test. The two changes were not measured apart (`TestOnlyReplyToLastFetchIsFollowedUp`, `TestSlowCatchUpDoesNotFloodPeers`).

**An owner could not propose on an idle log.** Liveness; seed 35 of `TestRandomFaults`, once the fetch change had moved its schedule. A lagging
acceptor cut its promise short, in slots that another knew as chosen. The owner then waited for its lane to stall and be prepared again, but the
lane was complete up to the frontier. An incomplete Prepare now raises the frontier (`TestIncompletePromiseOnIdleLogIsFollowedByPrepare`).

## Mistakes in the checks

- The first run did not end. Under faults most operations on a file are concurrent, and the linearizability check is exponential
  in their number. A file now gets 12 operations, and the clients move on.
- A commit that was answered "deleted" was modeled as a read. It may have set its bit before the delete, where a lookup rightly
  saw it.
- Independent faults seldom leave values of two ballots in one slot: a Prepare that ignored ballots survived until seed 2947. A
  fault that isolates each node just after it wins a lane brought that down to seed 430 on the same protocol code.

## Deliberate bugs

`make simulate-mutations` compiles each bug in through an overlay, runs up to 5,000 seeds from seed 1, and then the scripted tests.
The first failing seed is the number of seeds that it took. The numbers move with any change to the code; these are from commit
`a7f586c`.

All 30 are caught, 22 of them by the simulator.

| Bug | First failing seed, and its check | A scripted test that fails |
|---|---|---|
| Prepare ignores accepted values | 2, agreement | `TestSlotChosenAgainIsLearned` |
| Prepare takes the last value reported, not the highest ballot | 10, agreement | `TestNoOpRangeOverlapsBatches` |
| Prepare proposes over chosen and truncated slots | 277, agreement | `TestPrepareLeavesTruncatedSlotsAlone` |
| Accept is answered before the fsync | 15, agreement | `TestOrderedCommandTakesOneRoundTripAndOneWrite` |
| Prepare is answered before the fsync | none | `TestPromiseSurvivesRestart` |
| Acceptor ignores its promise | 8, agreement | `TestPromiseSurvivesRestart` |
| Quorum is one vote short | 2, minority | `TestVoteWaitsForTheDisk` |
| Vote for another ballot counts | none | `TestVotesCountOncePerNodeAndBallot` |
| Commit ignores the accepted ballot | 1, agreement | `TestLossyNodesDelayOthersUnderOneSecond` |
| Commit of a new ballot is ignored unless it covers more slots | none | `TestSlotChosenAgainIsLearned` |
| Proxy skip needs no consent | 2, agreement | `TestLossyNodesDelayOthersUnderOneSecond` |
| Proxy skip needs no majority | 1472, agreement | `TestSkipVoteOfWipedDiskIsDiscarded` |
| Proxy skip is answered before the fsync | 867, agreement | `TestProxySkipWaitsForDisksOfMajority` |
| Proxy skip uses the leader's own ballot | 1, agreement | `TestLossyNodesDelayOthersUnderOneSecond` |
| Proxy skips slots that a takeover is recovering | none | `TestProxyLeavesRecoveredSlotsAlone` |
| Leader consents to skip its own batch | 2, agreement | `TestRemovalAndReportAgreeInEitherOrder` |
| Proxy commits after a prefix that it has fetched | none | `TestProxyDoesNotCommitFetchedSlots` |
| Skip vote of a replaced disk counts | none | `TestSkipVoteOfWipedDiskIsDiscarded` |
| Window check is dropped | 6, window rule | `TestProposeEnforcesTheWindow` |
| Read round is one reply short | 2, minority | `TestReadBehindTruncationHasBarrier` |
| Read reply omits the barrier of a truncated log | 341, linearizability | `TestReadBehindTruncationHasBarrier` |
| Read round omits chosen batches that await their turn | 1415, linearizability | `TestReadReportsChosenBatchThatAwaitsItsTurn` |
| Snapshot installation does not repeat later batches | 3, agreement | `TestSnapshotRepeatsBatchesAboveIt` |
| Recovery copies no accepted values | 1180, agreement | `TestWipedNodeDoesNotVoteUntilItHasTheVotesOfOthers` |
| Rolled-back disk votes | 1069, agreement | `TestRollbackIsDetectedByItsOnlyWitness` |
| Vote of a replaced disk counts | none | `TestVoteOfWipedDiskIsDiscarded` |
| Owner never rejoins after a revocation | 1, liveness | `TestLossyNodesDelayOthersUnderOneSecond` |
| Owner rejoins before the revoker has finished | none | `TestSlowOwnerLetsRevokerFinish` |
| Write-ahead log is not synced | 1, liveness | none |
| Snapshot omits a grant, so a restart issues its keys again | 2, state | `TestTombstoneSurvivesOlderSnapshot` |

The bugs that only a scripted test catches need several faults within a few milliseconds at particular nodes, which is why
both kinds of test exist.

## Fuzzing

With a development build of release 0.1.0, the two targets of `make fuzz-consensus` ran for ten minutes each without a failure: 9.8 million
messages and 12.6 million records. That run did not include the messages of proxy skips.
