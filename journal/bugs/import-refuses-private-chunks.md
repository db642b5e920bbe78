# The importer refused the chunked files of a private collection

- **Found by:** a model tester of upgrades and imports.
- **Symptom:** 3 of 3 intact files were refused in each run once a chunk's volume was switched.
- **Cause:** A chunk was read by its id without a read token.
- **Fix:** The importer reads chunks as their owner, as `--read-back` does.
- **Test:** `testPrivateChunks` in `test/migration`.
- **Cost:** One call for a token for each private chunk. Not measured.
