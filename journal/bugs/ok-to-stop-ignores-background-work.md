# `ok-to-stop` ignored running moves and encodings

- **Found by** model testers of the core and of erasure coding.
- **Symptom.** Servers in maintenance were accepted while they were the target of a move, or members of a pending stripe. That work ended, and after their stop a delete got 503, or half of the reads did.
- **Cause.** The check counted the source of a move, and the full replicas of a volume that was being encoded. The scheduler ended such work without regard to maintenance.
- **Fix.** The check counts a replica or shard only if it remains whichever moves and encodings end (`controller/stop_check.go`). For work that starts later, the scheduler counts servers in maintenance as stopped before it removes a copy (`scheduler/maintenance.go`).
- **Failed attempts.** None.
- **Tests.** `TestStopIsCheckedFor*` in the controller, and `scheduler/maintenance_test.go`.
- **Cost.** Some moves, and the removal of full replicas, wait for the end of a maintenance. A pending stripe without a spare shard outside maintenance is encoded again. Not measured.
