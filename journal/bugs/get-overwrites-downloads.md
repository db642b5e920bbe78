# `get -` overwrote its own downloads, and followed links out of its directory

**Found by** a model tester of the commands and the Go client.

**Symptom.** A list with repeated camera names and `\N` left 11 of 30 files, with exit code 0. A symbolic link in the output directory let a path leave it.
`get -o /dev/stdout >> log` truncated the log, and a replaced file lost its owner and mode.

**Cause.** A file that the run had just written was treated as an old one. Paths were checked only as text.

**Fix.** The run records each file that it writes, and refuses to replace it with another id's. It checks again at the rename, since two downloads
can both find an old file. It records the path and the inode: links and case folding give a file several paths, and FAT has no stable inode numbers.
Paths are resolved by `os.Root`. Standard output is written through its descriptor.

**Tests.** `TestListsOfIDsLoseNoFile`, and those of `internal/cli/download_test.go`.

**Cost.** Two entries of 16 bytes in a hash table, and one `stat`, for each file; unmeasured. A link to another disk inside the output directory is now refused.
