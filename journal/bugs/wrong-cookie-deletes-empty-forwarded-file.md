# Any cookie deleted an empty forwarded file

- **Found by:** a model that reviewed the manual's limits.
- **Symptom:** Before the cutover, the delete of a mistyped id removed the empty file with that key at SeaweedFS.
- **Cause:** SeaweedFS checks no cookie of an empty file, and the delete was forwarded regardless.
- **Fix:** A delete goes to an old server only after its reply to a `HEAD` has shown no empty file. Otherwise it is only recorded, and the record includes the cookie.
- **Test:** `TestMisleadingAnswersOfTheOldCluster/cookie_of_an_empty_file` in `test/imports`.
- **Cost:** One more `HEAD` for each further old server that a delete tries; not measured. SeaweedFS keeps a deleted empty file.

## Any cookie read it too

- **Cause:** SeaweedFS 4.18 serves an empty file from its index, which has no cookie. Its HTTP replies for the right and a wrong cookie are equal, and `VolumeNeedleStatus` takes the same path.
- **Fix:** After a reply without content, the volume server finds the key's offset in the old server's `.idx` file (`CopyFile`), and reads the needle's header there (`ReadNeedleBlob`), as a model reviewer suggested.
  It caches only the offset, and each read checks the key in the header, so a vacuum cannot mislead it. The two calls use the standard library's HTTP/2.
- **Rejected:** An upload shows a wrong cookie, but changes the file with the right one.
- **Test:** `TestEmptyFileNeedsItsCookie` in `internal/seaweed/proxy`. Against SeaweedFS 4.18, 8 of 8 wrong cookies got 404, and the right ones 200.
- **Cost:** One gRPC call for each read of an empty file. The first at each volume server copies the index, before which the old server syncs the volume. A firewall that drops the connection delays each by 0.2 s. Not measured.

## Without gRPC

- **Cause:** If the gRPC port was unreachable, or needed TLS or authorization, the missing answer counted as a right cookie.
- **Fix:** A read needs evidence, and otherwise gets 503. Evidence is the header over gRPC; or a server that denies another cookie and then still has the file, as later releases of SeaweedFS do;
  or an empty file under that id in the map of a pass. So a pass ends the 503 of a saved file without a cutover. The map proves no cookie wrong, since it may be older than the key's present file.
- **Test:** `TestEmptyFileNeedsItsCookieWithoutGRPC` and the two after it in `internal/seaweed/proxy`, `TestMisleadingAnswersOfTheOldCluster/cookie_of_an_empty_file` in `test/imports`.
- **Cost:** One or two more `HEAD` requests for each read of an empty file; not measured. With SeaweedFS 4.18 and without gRPC, saved empty files get 503 until a pass, and wrong cookies until the cutover.
