# One failing compaction kept a full disk from compacting its other volumes

**Found by** a model tester of the storage engine. Release 0.2.0 has the bug.

**Symptom.** On a full disk, the garbage of one volume filled no whole page. The 90 MB that were deleted from another volume were not free after 98 s.

**Cause.** A full disk admits one compaction. A failed grant still counted as that one during `failedCompactionDelay`, and then the volume with the lower id won again.

**Fix.** A finished grant does not count against its disk. The delay starts at the end of the compaction, so a slow failure leaves the same time to the other volumes.

**Limit.** Volumes are still planned in the order of their ids. So many failing volumes that they fill the delay could starve a later one; this is untested.

**Tests.** `TestFailedCompactionLeavesAFullDiskToOtherVolumes` and `TestGrantAgeRestartsWhenTheCompactionEnds`.

**Cost.** If a replica has enough garbage again when its compaction ends, the volume's next replica waits up to 3 s longer.
