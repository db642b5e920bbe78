# `restore --exclude` refused an id that was deleted before its import

- **Found by:** a model tester of the import's fixes, who followed the migration guide. No release had the bug.
- **Symptom:** The restore exited with 2 and "has never issued the file id", if the list had an id that SeaweedFS had deleted before its first pass, or a chunked file with such a chunk.
- **Cause:** For such a key, a pass writes an entry with neither a file nor a cookie. The check for truncated ids took that for another cookie.
- **Fix:** Only an entry with a file refutes a cookie, as for a delete through a volume server. Otherwise the id counts as one that the map lacks.
- **Test:** `TestExclusionAcceptsAnIDThatWasDeletedBeforeItsImport` in `test/backup`.
- **Cost:** None.
