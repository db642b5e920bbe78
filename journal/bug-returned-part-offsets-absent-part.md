# A returned part offset an absent one

**Found by** a model tester of the import.

**Symptom.** A part returned after its loss was declared, and the next rebuild lacked the part of another volume. That was forwarded, and 20 of 20 deleted files got 200.

**Cause.** The rebuild compared the [count in the newest position](bug-skipped-ids-stop-forwarding.md) with all parts that it found, also those that this log never had.

**Fix.** A disk reports the last log that had each part. One that the newest log lacked offsets only the volumes that this log already counted as absent, which a position now has separately.

**What remains.** Those are still a count. It can be offset if one rebuild's loss was declared, a second lacks another part, and only the first part returns for a third.
A rebuild in which no server has a trace of a part cannot notice it; the manual says so.

**Test.** `TestReturnedPartOffsetsOnlyAnImportThatWasAlreadyAbsent` in `internal/recovery`.

**Cost.** A position field of cluster version 3, which is empty unless a part is absent.
