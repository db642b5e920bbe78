# `admin compact` printed `Done.` while a disk had a deleted file, or never exited

**Found by** model testers of erasure and of the client.

| Symptom | Cause | Fix |
|---|---|---|
| `Done.`, and the file was in a stripe that had begun before its delete | Any higher stripe number counted as proof, and a server that was clean once was never asked again | A shard reports the newest stripe that has begun, and only a later one is proof. The last step searches all servers for the volumes that had garbage |
| `Done.`, and a download kept the last file of a sealed volume | The metadata lists no deletes of a dropped volume, so its replica looked clean until the server learned of the drop. The deadline's inspection had the same gap | A dropped volume's replica is an obstacle |
| `Done.`, and a removed disk had the file | The command ignored removed disks | It fails until `admin confirm-wiped` |
| No exit with two of seven servers stopped | A stripe that could not be encoded never counted as idle | The command fails after 3 minutes without an encoding |

**Tests.** `TestCompactFindsAStripeOnAServerThatWasClean` and `TestCompactIsNotDoneWhileARemovedDiskIsNotWiped` in `internal/command/cli`. `TestStripeThatBeganBeforeADeleteIsNoProofOfItsErasure`,
`TestSearchNeverOmitsADroppedReplicaThatADownloadKeeps` and `TestCompactionIsIdleWhileAStripeCannotBeEncodedAgain` in `test/fencing`.

**Cost.** A second search of the compacted volumes, and a second encoding of a volume whose delete falls into an encoding; not measured.
