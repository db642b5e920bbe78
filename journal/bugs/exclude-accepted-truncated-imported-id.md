# `restore --exclude` accepted a truncated imported id

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The restore exited with 0, and served the deleted file.
- **Cause:** Without its last digits, an imported id parses as another key, which the map lacks. Such ids are valid in the list, since a file may have been deleted before its import.
- **Fix:** An id that the map lacks is refused if it is a prefix of one that the map has. For a file that was never imported, only the missing line break shows the truncation, so an imported id on an unterminated last line is refused too.
- **Test:** `TestTruncatedImportedIDIsRefused` and `TestTruncatedIDOfAFileThatWasNeverImportedIsRefused` in `test/backup`.
- **Cost:** Not measured.
