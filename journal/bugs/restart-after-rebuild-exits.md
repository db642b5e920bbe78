# A volume server exits after a rebuild

**Found by** a model tester of the known limits, on real processes.

**How it showed.** A server kept running with its only disk hung, or with a truncated new key file. After `admin recover` it exited, with "locked by another process" or the error of that file.

**Cause.** The restart within the process repeated the fatal checks of a start. The lock was its own, which the hung calls still held.

**Fix.** The new node starts from the credentials that the previous one had loaded, and repeats the reload. A directory that is locked or fails is out of service until it opens, even if it is the last.
Two copies of one disk still end the process, since it cannot tell which one was in service. So does an access log or an audit log that cannot be opened again.

**Tests.** `TestRestartKeepsTheLoadedCredentialsIfTheirFilesAreInvalid`, `TestReopenWaitsForAnOnlyDiskThatTheEarlierSetStillLocks`.

**Cost.** Not measured; only the restart changes.
