# One unavailable volume kept a backup from completing

- **Found by:** a model that reviewed the manual's limits.
- **Symptom:** While one new file got 503, every run failed. A restore then returned the last backup from before the outage, for all volumes.
- **Cause:** Any failed volume prevented the commit of the manifest.
- **Fix:** A run skips the unavailable files, and commits with an omission, as for absent servers: it exits with 5, and erases nothing. It still records the deletes of such a volume.
  If the volume is unconfirmed, its earlier record stays, and `restore` prints the time since which deletes may be missing.
- **Not fixed:** The run still fails where a commit would make the restore worse: an importer has replaced the map of a cutover that the previous backup has, or the state of a new import volume is unknown.
- **Test:** `test/fencing/backup_outage_test.go`.
- **Cost:** Up to two minutes for each such volume, and twice that if the run had erased files and must repeat itself; not measured.
