# Tests that outrun their setup, or fail on a starved host

**Found by** `.ci/run`, at a development commit of release 0.4.1, while the hypervisor took 38 to 44% of the CPU time.

**`TestReadsContinueWithoutAnyMetadataNode/paused`** got 200 for an expiring file at once after the pause, which it had also failed once before. SIGSTOP is asynchronous, so the metadata nodes can still have answered; that was not traced.
`cluster.Pause` now waits until the threads have stopped, in every test.

**`TestBackgroundPassMarksOnlyCopiesThatEqualAnother`** used a replica that its server had not opened yet. It now waits for it. No assertion of the two tests has changed.

**`TestUndetectedRestoreErasesNoFileAndRepeatsNoID`** copies the metadata and expects the copy to have every volume. If one of its four servers was silent for a moment, the cluster created volumes on the other three, and commands on those rightly failed after the restore.
A pause of one server for 2.5 s failed 2 of 4 runs. The fourth server now joins after the restore, and with that pause 14 of 14 runs pass.

**`TestSecuredCluster`** calls 2,047 procedure numbers with an expired token, whose connection a node closes after 5 s. On a slow host the calls outlasted that, and those that failed before the next dial counted as admitted.
With 3 ms between the calls, 3 of 3 runs failed. A call without an answer is now sent on a new connection, and 10 of 10 such runs pass.

**Not changed.** Three tests of `test/collections` got 503 during stalls of about a second, which the guarantees allow.
