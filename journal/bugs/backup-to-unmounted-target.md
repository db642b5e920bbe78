# A backup to an unmounted target succeeded

**Found by** a model tester of the backup, and one of public bug reports.

**Symptom.** A run to an empty mount point copied the cluster to the parent file system, and reset the age of the backup. An unmount during a run gave exit code 0, and a restore then lacked all 20 files of the previous backup.

**Cause.** A run created a repository wherever it found none, and each write created the missing directories.

**Fix.** The log lists hashes of the targets' locations, and an empty one needs `--new-target`. A cluster whose list may be incomplete needs the flag for any empty target.
Each operation on a directory opens it once, compares the header through that handle, and then uses the same handle. A failure there is not damage.

**Test.** `TestEmptyMountPointIsRefused`, `TestBackupRefusesAnEmptyTargetThatTheClusterKnowsOrMayHaveForgotten`, `TestUnmountedDirectoryIsNeitherWrittenNorTakenForDamage`.

**Cost.** One flag for some first backups. Two more opens and a read for each operation; not measured. A symbolic link inside a target may no longer lead out of it.
