# Another history's drop erased a live volume

Found by model testers of the metadata tier and of the operator's tools.

**Symptom.** `admin recover` printed "Missing: Nothing", and up to 200 saved files were on no disk seconds later. It took a disk of an earlier bootstrap, or restored
metadata that reused volume ids and dropped those empty volumes.

**Cause.** A drop names only an id. It beat every description in a rebuild, and a server erased on any drop. A rebuild also merged sources of any incarnation.

**Fix.** The secret identifies a volume.

- A rebuild refuses sources with volumes of two bootstraps, and merges evidence by secret. Pending deletes count for their node's volume.
- A catalog keeps the secret with a drop, and the recovery count of the last log that had the volume. Any other drop needs all tombstones, or a peer's drop with the secret.
- A store is neither opened nor retired for another secret, so another volume's tombstones reach neither it nor its displaced copies. The status reports kept stores.
- A retired replica of a rebuilt volume is erased only once two others hold its files.
- A restart with silent servers skips a random number of ids, so restored metadata rarely reuses one.
- A node keeps the log that a rebuild replaced. It was deleted at the next start.

**Regressions**, found by a model tester of this fix.

- A server that started 2 s late after a power loss made the skip permanent, and `admin reserve` refused all low ids. The range is now released once every disk has presented
  its position. A longer wait before the skip would have delayed every start with a dead server.
- An entry of 0.2.0 has no recovery count, so a once rebuilt cluster kept dropped replicas after its upgrade. The count now comes from the position in the entry's frame.
  That overstates it if 0.2.0 rewrote the file with a volume that its rebuild had missed.

**Not built.** Ignoring drops without a secret would revive deleted files, so such a volume stays unknown. Two volumes with one id and files in both still cannot be served together.

**Tests.** `TestDropInADivergedHistoryErasesNoFile`, `TestDiskOfAnotherBootstrapHaltsNoNodeAndEntersNoRecovery`, `TestUndetectedRestoreRepeatsNoVolumeID`,
`TestDropAppliesOnlyToTheVolumeWithItsSecret`, `TestRebuildKeepsTheGenerationThatItReplaced`,
`TestSkippedVolumeIDsAreReleasedWhenTheLastServerReturns`, `TestVersion2EntryHasTheRecoveryCountOfItsFrame`.

**Cost.** Fields in cluster version 3, space for kept stores and one old log, and gaps in the volume ids. A reserved range cannot extend past the end of a gap. Speed is unmeasured.
