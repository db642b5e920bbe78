# A restore cut the names that release 0.1.0 had stored

- **Found by:** a model tester of the backup.
- **Symptom:** `C:\photos\cat.jpg` became `cat.jpg`.
- **Cause:** The restore's upload was normalized like a new one.
- **Fix:** An upload with a restore's token keeps a Windows path.
- **Test:** `TestRestoreKeepsAWindowsPathAsTheName` in `test/backup`.
- **Cost:** None.
