# Skipped volume ids stay unknown although every disk has returned

**Found by** seeds 1001002, 1001006 and 1001041 of `make simulate-system`, at a development commit of release 0.4.1.

**Symptom.** After a metadata majority had restarted while a volume server was down, and a metadata node had restarted again, `status --check` kept failing with "Unknown volume ids get 503". Every server was running.

**Cause.** The release of the skipped ids waited until no disk had a record of silence. That record serves `erased up to`, so it outlasts the silence until the disk has erased its deleted files, which may take the whole reclaim deadline.

**Fix.** The release waits only for the recorded disks that have not been heard since its marker.

**Test.** `TestSkippedVolumeIDsAreReleasedWhileTheReturnedDiskHasDeletedFiles`. **Cost.** None.
