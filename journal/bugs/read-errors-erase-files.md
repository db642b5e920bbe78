# Read errors made recovery erase saved files

**Found by** a model tester of the storage engine. A model reviewer found the index rebuild and the other sites below.

**Symptom.** Devices failed reads with EIO for 12 s. Each server reopened its disk and truncated its logs: 20 of 40 saved files were lost, and 40 of 40 with cold indexes.

**Cause.** A read fault was an `ErrCorrupt`, which the scan of a log took for a torn record.

**Fix.** A read fault is also an `ErrUnreadable`. The scan records such a range as *unscanned*. Nothing is then truncated, punched or compacted, no checkpoint passes the range,
and a key without an entry is unreadable instead of free. Every listing reads the range again. It becomes garbage once the replica has fetched every saved file that it lacked.
Rejected: failing the replay, since one permanent bad sector would then keep a disk closed.

| Also examined | Result |
|---|---|
| Rebuild of index blocks, compaction, hole punching | Fixed, as above |
| Unreadable index | Stays until a rebuilt one replaces it. A probe first fails a device that reads nothing |
| Journal that cannot be read or repeated | Retained, and appended anew once it is readable |
| One flipped bit in the last record | Indexed as a corrupt file. Only a short record, or one with a sector of zeros, is torn |
| Displaced copies, retired replicas, the holders' agreement | An unreadable copy counts as corrupt only after 5 minutes. A displaced copy has all intact blocks, not a prefix |
| `lineage.json` | Read again after probes. If it stays unreadable on a working device, the disk is an outdated copy, which erases nothing |
| `fsync` | A file stays open from a buffered write until its sync |
| `fadvise` | A replay evicts the whole file |
| `fallocate` past the end | No bug: `statfs` counts it, and it stops at 4 GiB free |
| `O_DIRECT` with sectors over 4 KiB | Unsupported: by the code, the disk fails with EINVAL and loses nothing. Not run |

**Tests.** `TestTransientReadFaultLosesNoFile` and the others in `internal/storage/readfault_test.go`; `unreadable_test.go` and `lineage_test.go` in `internal/replica`.

**Cost.** A replica with an unscanned range votes for no upload; the other two do. An uncommitted file in a range that stays unreadable is given up with it. Speed is unmeasured.
