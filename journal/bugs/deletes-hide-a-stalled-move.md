# Deletes hid a stalled move

Found by a model tester of disks and repair.

**How it showed.** A server was dead, and the target of its replica was cut off from the other volume servers. With one delete in that volume every 15 s, the move stayed "copying" for the 230 s of the test, and the volume at two copies.

**Cause.** Any growth of the target counted as progress, and each delete appends a tombstone there.

**Fix.** Growth of under 512 KiB between two rounds does not count. Small files still count by their number, and long ones are written in records of 1 MiB.
Subtracting the garbage does not work, since a kept tombstone and the index are not garbage. On real processes, the move was then reported as stalled, and went to another disk.

**Test.** `TestTombstonesDoNotHideAStalledMove`.

**Cost.** None measured. Over 7,000 deletes between two reports of one replica still count as progress, for as long as its volume has that many files.
