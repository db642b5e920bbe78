# A backup in an outage omitted readable files, and hid imported ones

- **Found by:** a model tester of backups in outages.
- **Symptom:** After one unavailable file, a restart of 3 s cost the backup healthy files, and so did the wait for a segment writer.
  A backup committed a first cutover without the files of an unavailable import volume. After its restore they got 404, and a pass reported `isRemovable`.
- **Cause:** `WithoutRetryTimeout` changed the configuration that all views of a client share. The limit on a volume's failures counted wall time.
  Only a cutover in the previous backup prevented the commit.
- **Fix:** The timeout belongs to the view. The limit counts only the time in failed reads, and a file that failed without retries gets a second attempt a minute later.
  A run commits a cutover with an unavailable import volume only if the previous backup has the same map.
- **Test:** `test/fencing/backup_outage_test.go`, `internal/backup/capture/outage_test.go`, `client/collection_view_test.go`.
- **Cost:** One more minute for a volume with several unavailable files, without a segment writer; not measured.
