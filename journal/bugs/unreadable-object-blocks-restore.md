# An unreadable object stopped the restore, the verification and the repair

**Found by** a model tester of the backup.

**Symptom.** With one bad sector in a directory target, 300 of 300 files of other volumes kept their 503. So did 200 files if `--exclude` named an id in a volume with a damaged record.

**Cause.** Only a missing object or a failed authentication counted as damage. The excluded ids were resolved before anything else, and any error ended the command.

**Fix.** An object is damaged if two reads fail while the target supplies its header after each. That needs no list of error codes, and a target that fails as a whole is no damage.
A volume whose excluded ids cannot be resolved counts as damaged for the whole run, so a record that becomes readable later revives no excluded file.

**Test.** `TestExcludedIDOfAnUnreadableVolumeCostsOnlyThatVolume` and `TestFailingTargetIsNoDamage`.

**Cost.** Three more requests for each unreadable object.
