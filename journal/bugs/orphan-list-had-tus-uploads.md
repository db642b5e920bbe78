# The orphan clean-up deleted finished tus uploads

**Found by** a model reviewer of the code.

**Symptom.** A phone sent its last byte and lost its link. The application lacked the id, so the procedure deleted the file, and the phone later resumed and got that id.

**Cause.** The procedure waits about an hour for uploads in progress, but an upload reports its id for 24 hours.

**Fix.** `ls --except` omits the files of the finished uploads in the index. From cluster version 5 on, each reply with the id renews the row, so a file whose id was reported after the export is omitted for `upload-expiry`. The row outlasts the expiry or termination by another `upload-expiry`. An older export is refused, and so are an index below version 5, and candidates from before a time at which it may have lost rows.

**Failed attempts.** The renewal alone. A model tester showed that the row still went with a `DELETE`, before the finalize, and with a gateway of 0.4.0, which does not renew it.

**Tests.** `TestUploads/orphans` in `test/tus`, and `resumable_test.go` in `internal/index/names`.

**Cost.** `ls --except` fails while the index is unavailable or not finalized, and lists the orphan of a tus upload two days later. A `HEAD` of a finished upload writes to the index. Not measured.
