# `restore --exclude` accepted a truncated imported id

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The restore exited with 0, and served the deleted file.
- **Cause:** Without its last digits, an imported id parses as another key, which the map lacks. Such ids are valid in the list, since a file may have been deleted before its import.
- **Fix:** An id that the map lacks is refused if it is a prefix of one that the map has. A truncated id of a file that was never imported stays undetectable.
- **Test:** `TestTruncatedImportedIDIsRefused` in `test/backup`.
- **Cost:** Not measured.
