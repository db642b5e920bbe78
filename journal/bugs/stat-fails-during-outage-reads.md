# `smalti stat` failed during outage reads

**Found by** a model tester, on real processes.

**How it showed.** Without the metadata majority, `smalti stat` exited with 5 for a file that `smalti get` downloaded.

**Cause.** After it had described the file, it looked up its replicas, which needs the majority.

**Fix.** If that lookup is unavailable, it prints the cause to standard error, and describes the file without its replicas.

**Test.** `TestStatDescribesAFileWithoutTheMetadataMajority`.

**Cost.** None. The command still waits for the lookup's retries.
