# A delete after the cutover kept the unpublished overwrite of its file

- **Found by:** a model tester of imports.
- **Symptom:** `erased up to` passed the deletes of files whose overwrites a killed pass had saved and not published, and their bytes stayed.
- **Cause:** Only a recorded delete started the erasure of unpublished files, but a delete after the cutover is a tombstone.
- **Fix:** A cutover starts it too.
- **Test:** `TestUnpublishedFileIsErasedWithoutARecordedDelete`.
- **Cost:** A server reads each map once after its start, and after each change; not measured.
