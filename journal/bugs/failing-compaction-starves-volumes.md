# One failing compaction kept a full disk from compacting its other volumes

**Found by** a model tester of the storage engine. Release 0.2.0 has the bug.

**Symptom.** On a full disk, the garbage of one volume filled no whole page. The 90 MB that were deleted from another volume were not free after 98 s.

**Cause.** A full disk admits one compaction. A failed grant still counted as that one during `failedCompactionDelay`, and then the volume with the lower id won again.

**Fix.** A finished grant does not count against its disk. The delay starts at the end of the compaction, so a slow failure leaves the same time to the other volumes.

**Many failing volumes.** Volumes were still planned in the order of their ids, so those that filled the delay starved the later ones: in a simulation, volume 14 got no grant.
Each controller now plans the volumes without a failed compaction first, and the others by the time of their last failure. Behind 64 failing volumes on real processes, 49 MiB were then freed in 3 s and in 11 s.
A first reproducer showed nothing, since only 8 of its 64 volumes reached the garbage threshold.

**Tests.** `TestFailedCompactionLeavesAFullDiskToOtherVolumes`, `TestFailingCompactionsTakeTurnsOnAFullDisk` and `TestGrantAgeRestartsWhenTheCompactionEnds`.

**Cost.** If a replica has enough garbage again when its compaction ends, the volume's next replica waits up to 3 s longer, and then for the other volumes of its disk.
