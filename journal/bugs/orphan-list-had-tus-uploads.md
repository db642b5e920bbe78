# The orphan clean-up deleted finished tus uploads

**Found by** a model reviewer of the code.

**Symptom.** A phone sent its last byte and lost its link. The application lacked the id, so the procedure deleted the file, and the phone later resumed and got that id.

**Cause.** The procedure waits about an hour for uploads in progress, but an upload reports its id for 24 hours.

**Fix.** `ls --except` omits the files of the finished uploads in the index. From cluster version 5 on, each reply with the id renews the row, so a file whose id was reported after the export is omitted for `upload-expiry`. An older export is refused.

**Failed attempts.** None.

**Tests.** `TestUploads/orphans` in `test/tus`, and `TestFinishedUploadIsListedUntilItsLastRepetitionExpires` in `internal/index/names`.

**Cost.** `ls --except` fails while the index is unavailable or of an older release, and lists the orphan of a tus upload a day later. A `HEAD` of a finished upload writes to the index. Not measured.
