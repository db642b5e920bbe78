# One wrong clock changed lifetimes at a restarted metadata node

**Found by** a model's reading of an [earlier fix](one-metadata-clock-changes-lifetimes.md).

**Symptom.** With two nodes down and one wrong clock, a node that restarted issued read tokens that lasted too long or got 503, and expired files late.

**Cause.** Only the process itself knew the last time on which a majority had agreed.

**Fix.** Each clock reading carries that time, advanced by the monotonic clock, and a node that has none adopts it.

If the bounds are still imprecise, and at most 5 minutes apart, a node reads the clocks of the volume servers. The metadata clock that is nearest to a majority of all of them issues and expires read tokens. If most of them are wrong too, a token lasts up to 5 minutes too long or too short.
While they select no clock, a token starts at the latest bound if the bounds are at most 30 s apart. Otherwise its issue gets 503: a token from the latest clock would outlast its lifetime by more, and one from the earliest could have expired at once.

**No fix is possible** for files if all three nodes have restarted. The readings 12:00, 12:00 and 12:04 come from one fast clock at 12:00, and from two slow clocks at 12:04. A lifetime that starts at 12:00 ends early in the second execution, and one that starts at 12:04 ends late in the first. The nodes keep the bytes, and start it at 12:04. With two wrong clocks of three, the agreed time does not decide either, since two right clocks may have been corrected.
Likewise, a rebuild without both replicas that synced an id's expiry sees the same disks for an old file and a new one, and starts its ttl again.

**Failed attempt.** Our first version took the later median of the volume servers that had answered. A model tester of clocks then set two of four fast, like one metadata clock, and a token with 120 s left got 401. The majority now counts silent servers too, and a tie selects no clock.
We also refused tokens at any spread over a second. Clocks 2 s apart and one stopped host then blocked every new token, as a model tester of the fix found: the volume servers share those clocks, and select none.

**Rejected.** Letting the volume servers start a file's ttl. The two executions also exist with all volume clocks at 12:00, right in the first and slow in the second. Most metadata nodes are right in both, and then no file may expire early. It would exchange a late expiry for a lost file.

**Tests.** `TestRestartedNodeContinuesTheAgreedTimeOfItsPeers`, `TestVolumeServersSelectTheTimeOfReadTokensButNotOfFiles`, `TestUncertainTimeExtendsAMaintenanceAndRefusesReadTokens`, `TestSmallClockSpreadIssuesReadTokensFromTheLatestBound`.

**Cost.** Two more numbers in each reading. While the time is uncertain, each node calls each volume server once a second. Not measured. At a spread over 30 s, it issues no token until the first of those rounds has ended.
