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

**Not built.** Ignoring drops without a secret would revive deleted files, so such a volume stays unknown. Two volumes with one id and files in both still cannot be served together.

**Tests.** `TestDropInADivergedHistoryErasesNoFile`, `TestDiskOfAnotherBootstrapHaltsNoNodeAndEntersNoRecovery`, `TestUndetectedRestoreRepeatsNoVolumeID`,
`TestDropAppliesOnlyToTheVolumeWithItsSecret`, `TestRebuildKeepsTheGenerationThatItReplaced`.

**Cost.** Fields in cluster version 3, space for kept stores and one old log, and gaps in the volume ids, which `admin reserve` cannot use. Speed is unmeasured.
