# A path that is not UTF-8 named another file

Found by a model tester of the commands and clients.

**Symptom.** `put` read, and `get -o` replaced, the file whose name has U+FFFD in place of each invalid byte. A node created its `--data-dir` under that name.

**Cause.** Kong passes every string through JSON, and splits lists by runes.

**Fix.** The paths of `put`, `get`, `ls --except` and `--config` keep their bytes. Other paths are refused, since they also appear in TOML, JSON or protobuf strings.
Keeping the bytes of `--data-dir` was rejected: a node of 0.2.0 would have started on an empty directory. The error names the one that it used.

**Tests.** `TestUnusualPaths`.

**Cost.** Such a node needs an upgrade step.
