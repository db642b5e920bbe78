# `put` saved other content than its arguments named

**Found by** a model tester of the commands and the Go client.

**Symptom.** `put current/../assets`, with `current` a link, saved 10 of 10 files from another directory. `put - -` split standard input between two files. Both exited with 0.

**Cause.** `filepath.WalkDir` lists the real directory, but removes `..` from each child's path as text. Two uploads read standard input at once.

**Fix.** Such a root is resolved first, and a second `-` is refused.

**Tests.** `TestPutResolvesTheParentOfALink`, `TestPutRefusesStandardInputTwice`.

**Cost.** None.
