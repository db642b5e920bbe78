# A long file was never restored over a slow link

**Found by** a model tester of the backup.

**Symptom.** At 480 KB/s, a file of 32 MiB failed three times, and the command exited with 5.

**Cause.** The next chunk of 16 MiB was fetched in the middle of the upload, and a replica refuses a body that stalls for 30 s.

**Fix.** A file that spans chunks is fetched whole before its upload: into memory up to 16 MiB, and into an unlinked temporary file above that.

**Rejected.** Reading ahead does not help when the link is slower than the upload.

**Test.** `TestPrefetchedFileNeedsNoTarget`.

**Cost.** `TMPDIR` holds up to `--concurrency` long files, and their download no longer overlaps with their upload. Not measured.
