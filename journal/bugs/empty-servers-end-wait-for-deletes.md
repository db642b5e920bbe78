# A second rebuild serves deleted files after empty servers took the absent addresses

**Found by** a model tester of the fix for [a rebuild from replaced servers](rebuild-from-replaced-servers.md), on real processes. The bug is open.

**How it showed.** A rebuild had only two replaced servers, so deleted files got 503. Empty servers started at the three absent addresses. After another rebuild, all 20 deleted files got 200 without a waiver.

**Cause.** No source knows the disks of a server that only an inventory named. It counts as present once anything answers at its address, so the rebuild clears `may_lack_deletes`.

**Failed attempt.** Counting such a server as present only if it has a position from before the rebuild of the newest server list. That kept the 20 files at 503, but had two faults:

- A server that has never registered does not announce itself, so a rebuild takes a new, running server of the inventory for an absent one. With two of them, only a waiver ended the 503, which fails `TestRebuildWithoutTwoReplicasServesNoDeletedFile`.
- Empty servers that are down during the second rebuild precede it, so a third one cleared the flag.

A fix must record which rebuild first awaited an address, and decide whether new servers in an inventory may require a waiver.

**Test.** `test/fencing/empty_server_test.go` expects the failure.
