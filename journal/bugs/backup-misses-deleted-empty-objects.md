# A backup did not count deleted empty S3 objects

- **Found by:** a model that reviewed the manual's limits.
- **Symptom:** After the delete of 110 of 111 objects, all empty, the backup exited with 0, and would erase their names after the retention.
- **Cause:** A backup counted tombstones, and an empty object has no file.
- **Fix:** From cluster version 5 on, the index counts the empty objects that it deletes or replaces. A backup compares the growth of that count with the number of all objects.
  It is kept apart from the files, so that many empty objects hide no mass delete of the others.
- **Test:** `TestMassDeleteOfEmptyObjectsSuspendsErasure` in `test/backup`.
- **Cost:** One listing of the buckets in each run; not measured.
