# One hung or slow disk blocked its server

**Found by** model testers of the storage engine and of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| A shutdown, and the restart after `admin recover`, never ended | The server waited for all workers before it closed any disk | While a disk is hung, it waits 3 s and then closes the others |
| The replacement of a hung disk was never used | The directory's only goroutine waited for the hung calls | The attempt has a goroutine of its own, and is abandoned when the mount changes |
| A slow disk delayed the start by over 90 s | Only a single call had a timeout | The start waits 20 s after the first disk has opened |

A hung disk keeps its lock, since its writes can still land; before, a hung call of the catalog did not hold it. A locked directory normally stops a start, so the other disks record
in `directories.json` which one is hung.

**Also examined.** After SIGKILL, a thread that hangs in the kernel keeps all descriptors of its process, including the locks of healthy disks. No program can release those; SIGTERM does.

**Tests.** `internal/diskset/hang_test.go` and `TestServerStopsWhileAWorkerHangsOnItsDisk`.

**Cost.** A disk that needs 20 s longer to open than another is out of service meanwhile. At first [its replicas were moved](late-disk-loses-replicas.md).
