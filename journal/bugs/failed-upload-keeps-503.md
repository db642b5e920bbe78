# The id of a failed upload gets 503 after a restart of the metadata

**Found by** a model tester of the known issues. The bug is open.

**Symptom.** Two replicas store an upload that failed. Its id gets 404 after the seal, and 503 after a restart of a majority of the metadata nodes, until `smalti rm`.

**Cause.** The restarted disks may be restored copies. A restart therefore doubts the commits of every volume that was open, or whose seal became final after the node's last snapshot.

**No rule was found for a volume that was open.** Take one execution in which the upload failed, and another in which it got 201, its servers lost power before they synced the commit mark, and the metadata was restored to just before the commit. All disks are equal.

**Rejected for a sealed volume.** "A log with the seal has every commit" is false: a copy can have a seal that the lost history revoked, and that the restored nodes then choose.
"The seal was chosen on this disk" fails if the restored nodes crash again before they have recorded their restart. A heartbeat's cursor also advances while the history is unconfirmed.

**Not built.** A node could persist the last slot that it applied while its history was confirmed, and trust the seals up to it. That is a new record for the time until the next snapshot, and a mistake in it would deny saved files.

**Test.** `TestUploadThatASealRefusedIsDeniedAfterAMetadataRestart` expects the failure.

Seed 1004124 of the simulation fails on this at `f689a432`. One initial voter stored the failed upload. Another was replaced while it was down, and never reported its copies, apparently because it had never stored the volume. The invariant does not excuse that case.
