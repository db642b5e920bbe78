# The index's archiver trusted a file that it had seen

**Found by** a model's review of [an earlier fix](lost-index-checkpoint-goes-unnoticed.md).

**Symptom.** With every copy of a checkpoint unavailable, the archive lag stayed 0 and garbage was deleted, although no restore point could be read.

**Cause.** A listing examined only the files that were new to the process.

**Fix.** Each listing examines the 128 least recently examined files of each volume again, and the whole volume if one fails. The archiver then replaces what is unavailable.
Such a file keeps its name, so the comparison with the log after a short outage does not wait for it.

**Test.** `TestArchiveListingReportsAKnownFileThatIsUnavailable`.

**Cost.** Up to 128 calls for each volume of the archive in 25 s. An outage of such a volume can cause a new checkpoint. Not measured.
