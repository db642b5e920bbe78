# An upload trusted the size of a file

Found by a model tester of the commands and clients.

**Symptom.** `put` of a file in sysfs failed with "unexpected EOF". In a unit test, a file that reports less than its length was saved truncated.

**Cause.** The Go client took the offset of a file's end for its length. Sysfs reports 4,096 for every attribute.

**Fix.** The client reads two bytes across the end of an `fs.File`. If the file does not end there, it is read as a stream. The size of any other reader is the caller's statement, and must be met.

**Tests.** `TestFileWithAWrongSizeIsReadToItsEnd`, `TestUnusualPaths`.

**Cost.** One `pread` for each uploaded file.
