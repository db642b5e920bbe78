# The salvage procedure published private files, and revived expired ones

- **Found by:** a model tester of upgrades and rebuilds, and a model review.
- **Symptom:** After the documented commands, private files, S3 objects and expired files were served without a token, and for good.
- **Cause:** The manifest had neither collection nor expiry, so `put` stored every file in the default collection.
- **Fix:** Each record has both. Expired files are not exported, and those of reserved collections and an import's own files are `internal`. `put --manifest` replaces the shell loop: it keeps the collection and the remaining ttl, refuses a file that the cluster's collection would publish or expire early, and can be repeated.
- **Test:** `TestSalvageRunbookKeepsPrivacyAndExpiry` in `test/disaster` runs the manual's commands. `states_test.go` in `internal/command/salvage` has each state.
- **Cost:** A remaining ttl is rounded up by at most 1% or 10 s, and each rounded value takes volumes of its own. Not measured.
