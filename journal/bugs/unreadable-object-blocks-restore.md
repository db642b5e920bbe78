# An unreadable object stopped the restore, the verification and the repair

**Found by** a model tester of the backup.

**Symptom.** With one bad sector in a directory target, 300 of 300 files of other volumes kept their 503. So did 200 files if `--exclude` named an id in a volume with a damaged record.

**Cause.** Only a missing object or a failed authentication counted as damage. The excluded ids were resolved before anything else, and any error ended the command.

**Fix.** An object that fails while the target supplies its header costs only its volume in that run. It is damaged, and may be given up, only after two medium errors (`EIO`, `EBADMSG`).
A volume whose excluded ids cannot be resolved counts as damaged for the whole run, so a record that becomes readable later revives no excluded file.

**Failed attempts.** A model tester found three faults in the first fix:

- It took any two failures between readable headers for damage, to need no list of error codes. `--skip-damaged` and `--repair` then made a temporary 503 or `EACCES` permanent.
- The guard against an unmounted target used `os.Root`, which refuses a symbolic link to another disk. With that rule, 100 of 100 intact files got 404. The guard now reads the header before and after each operation. A dangling link is no missing object, and a delete never removes a link.
- A finished restore that was repeated with `--exclude` ignored the unresolved ids, and exited with 0 while it served 60 of 60 excluded files.

**Test.** `TestExcludedIDOfAnUnreadableVolumeCostsOnlyThatVolume`, `TestFailingTargetIsNoDamage`, `TestTemporaryReadErrorIsNeverGivenUp`, `TestLateExclusionFailsIfItsVolumeIsDamaged` and `TestDirectoryFollowsAndKeepsSymbolicLinks`.

**Cost.** Up to three more requests for each unreadable object, and two reads of the header for each operation on a directory. The time is not measured.
