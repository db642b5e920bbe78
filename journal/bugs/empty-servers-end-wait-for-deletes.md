# A second rebuild serves deleted files after empty servers took the absent addresses

**Found by** a model tester of the fix for [a rebuild from replaced servers](rebuild-from-replaced-servers.md), on real processes.

**How it showed.** A rebuild had only two replaced servers, so deleted files got 503. Empty servers started at the three absent addresses. After another rebuild, all 20 deleted files got 200 without a waiver.

**Cause.** No source knows the disks of a server that only an inventory named. It counted as present once anything answered at its address, so the rebuild cleared `may_lack_deletes`.

**Failed attempt.** Counting such a server as present only if it has a position from before the rebuild of the newest server list. That kept the 20 files at 503, but had two faults:

- A server that has never registered does not announce itself, so a rebuild takes a new, running server of the inventory for an absent one. With two of them, only a waiver ended the 503, which fails `TestRebuildWithoutTwoReplicasServesNoDeletedFile`.
- Empty servers that are down during the second rebuild precede it, so a third one cleared the flag.

**Fix.** The server list records which rebuild first awaited an address. Only a disk from before that rebuild ends the wait.
A new server in an inventory equals an emptied one that had the only deletes, so only the operator can tell them apart: `admin recover --unused` names it. That also corrects a mistyped address, which before needed a waiver of every volume.

**Tests.** `test/fencing/empty_server_test.go`.

**Cost.** A later rebuild needs `--unused` if an earlier inventory named new servers. The speed was not measured.
