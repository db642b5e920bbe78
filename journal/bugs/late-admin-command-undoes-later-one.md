# A late copy of an admin command undid a later command

**Found by** model testers of collections and of site operations.

**Symptom.** `collection set --ttl 3s` got no answer from a paused node, and succeeded at another. After the correction `--ttl 0`, the first node applied its copy, and new files expired.
Late copies of `maintenance`, `pause`, `drain` and `move` did the same. A repeated `remove-server` or `move` failed although its first copy had succeeded.

**Cause.** Only tokens and read keys named the state that they changed. Each handler took a copy for a new command, and its own effect for a wrong argument.

**Fix.** From cluster version 5 on, a command has a random id and the revision of the admin commands that its sender last saw. The log applies it only at that revision, and records the id with the outcome,
also of a refusal or of a command that changes nothing. A repetition gets that outcome. A sender that is overtaken and still waits sends the command again with the new revision.
Package `commandguard` has the node's part. `remove-server` also succeeds for a server that is already removed.

**Rejected.** An id alone would let a command that had failed for its sender take effect after the next one. A revision for each setting would need a rule in each command.

**What remains.** Before the finalize, and from a `smalti admin` of an earlier release, a command has no guard. The log keeps 256 outcomes, and a rebuild none; an older repetition changes nothing, and says that its outcome is unknown.

**Tests.** `command_guard_test.go` in `internal/meta/metaserver`, `TestLogRefusesLateCopiesAfterSnapshotEvictionAndRebuild`, and the simulation's invariant "Admin commands take effect once".
`command_inventory_test.go` lists every command of both logs and every admin procedure with its guard, and fails for a new one.

**Cost.** A read round for each command, and a log entry for a refused one. Concurrent commands take turns. Up to 128 KiB in each snapshot. Not measured.
