# Any cookie deleted an empty forwarded file

- **Found by:** a model that reviewed the manual's limits.
- **Symptom:** Before the cutover, the delete of a mistyped id removed the empty file with that key at SeaweedFS.
- **Cause:** SeaweedFS checks no cookie of an empty file, and the delete was forwarded regardless.
- **Fix:** A delete goes to an old server only after its reply to a `HEAD` has shown no empty file. Otherwise it is only recorded, and the record includes the cookie.
- **Not fixed:** Any cookie still reads the empty file. SeaweedFS 4.18 sent the same status and headers for the right and a wrong cookie, without a name, type or time.
  So a volume server cannot tell the execution in which the file has the requested cookie from one in which it has another. Refusing both fails reads that the migration promises.
  The map of an earlier pass cannot decide either, since SeaweedFS may have deleted the key and saved it with another cookie.
- **Test:** `TestMisleadingAnswersOfTheOldCluster/cookie_of_an_empty_file` in `test/imports`.
- **Cost:** One more `HEAD` for each further old server that a delete tries; not measured. SeaweedFS keeps a deleted empty file.

**Left to try,** as a second model's review found by reading. Only SeaweedFS's HTTP interface was examined. The needle's header has the cookie, which its gRPC interface or an earlier pass could supply.
