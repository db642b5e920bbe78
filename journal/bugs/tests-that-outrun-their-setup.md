# Two tests outrun their setup, and four fail on a starved host

**Found by** `.ci/run`, at a development commit of release 0.4.1, while the hypervisor took 38 to 44% of the CPU time.

**`TestReadsContinueWithoutAnyMetadataNode/paused`** got 200 for an expiring file at once after the pause, which it had also failed once before. SIGSTOP is asynchronous, so the metadata nodes can still have answered; that was not traced.
The test now waits until their threads have stopped.

**`TestBackgroundPassMarksOnlyCopiesThatEqualAnother`** used a replica that its server had not opened yet. It now waits for it. No assertion of the two tests has changed.

**Not changed.** Three tests of `test/collections` got 503 during stalls of about a second. In `TestUndetectedRestoreErasesNoFileAndRepeatsNoID`, `admin compact` refused to vouch for replicas of volumes that the restored metadata lacked;
the stalls had probably caused their creation after the backup.
