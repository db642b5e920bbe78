# Salvage exited with 0 although saved files were missing

- **Found by:** a model tester of the stated limits.
- **Symptom:** After a crash and a truncated or emptied data file, and on a disk of 0.1.0 without one replica, it exported 3 of 6, 0 of 3 and 0 of 20 files, and reported nothing.
- **Cause:** Such a disk equals one that never got those uploads, and salvage took the absence of damage for completeness.
- **Fix:** A server records its clean shutdown in `lineage.json`. Without that, each replica that is neither verified nor covered by a list of saved keys is `incomplete`, as is every disk of 0.1.0.
- **Test:** `TestReplicaWithoutACleanShutdownIsIncomplete` in `internal/command/salvage`.
- **Cost:** Salvage exits with 1 after most crashes, and for the open volumes of earlier releases, even if nothing is missing: no command can tell the two apart. One more sync for each disk at a shutdown.
