# Faults that one seed in hundreds finds

A campaign of about 450 seeds fails if one seed does, and every change reshuffles the seeds. At 0.2 to 0.5% of failing seeds, most campaigns failed.
Each failure below was traced to its cause on the commit that showed it. A fix usually changes the schedule, so a replay that passes proves little; the tests in the packages are the evidence.

| Symptom | Cause | Fix |
|---|---|---|
| Deleted bytes stayed in a replica that reported no garbage | A full disk has no log record for a tombstone. A crash between the index block and the header left the old totals at the end of the log, where a start trusts them. They counted a 177 KB file in a log of 49 KB | Every listing recounts the totals, since it visits each entry anyway. A recount only at the start would read each index twice |
| An id that was never saved kept its 503 | Two shadowed voters had no store. They claimed uncommitted copies, and after their removal had no store to report on | A voter without a store denies all keys at the seal, and the move waits for that report |
| A rebuild with every disk left a volume incomplete, in 0.6% of the seeds; the simulated operator was allowed to waive it | The rebuild subtracted disks from replica ids, so a disk that two replicas had used counted as one absent | Each catalog records the disks of the initial voters. The simulated operator has lost that permission |
| A lookup at a node that resumed from a pause named the previous server of a moved disk | Lookups waited for changes of the replica set, but not for registrations | They wait for the conflict keys of the volume's disks, which reads already used |
| A deleted file was served after two rebuilds | The first lacked every disk with an import's reservation, and its new volumes took reserved ids. After the second, a server without a replica recorded their deletes as those of imported files | The rebuild removes the ids of volumes from the reserved ones. Shrinking the one range was simpler, but would have cut off most SeaweedFS ids; refusing the rebuild would have given up saved files |
| A volume server crashed at its start | A request started a barrier while the disks were being initialized, before `Run` had given the session its inventory | The constructor sets it |
| The index's garbage queue never drained | Claimed ids belonged to a volume that was lost with the metadata, so their deletes got 404 for good | A 404 counts as deleted |
| `admin confirm-stopped` succeeded, and some deletes kept their 503 | Its command skips a volume whose replicas changed within the last window | The node repeats the command until no volume waits for those addresses |
| A retired replica kept a deleted file of 299 bytes | Its garbage count was 0, since it reserves space for tombstones that only the index had | It is compacted after every discard. A crash between the two can still hide such a file until the replica is erased |
| An import's map got 404 for good. The files of a map could have, after the cutover | No replica repeats an upload to an import volume, on the assumption that a restore which loses a commit also loses the later map. But an importer outlived the restore, and published afterwards | A restart of a metadata majority ends the importer's session, which repeats the work since its last map. Clearing the sessions in the log would have changed every import volume at each restart |
| A seed took minutes of real time | While an index was unreadable, each comparison rebuilt it, and the rebuild requested the next comparison | The requests back off |
| The index's audit found orphans two rounds after its restore | The check was wrong. A rebuild or a restart of a metadata majority saves uncommitted copies, including those whose claims the restore had lost | One orphan is allowed for each file that was uploaded before the restore's audit, and saved after the previous audit |

## Wrong guesses

- The wrong totals looked like an effect of `overwriteIndexEntry`, but a test of that path passed without the fix. Only an interrupted checkpoint reproduced them.
- The report of the empty voter alone changed nothing: the scheduler removed a shadowed source at the seal, since it waited only for available replicas.
- The first record of the initial voters had each disk note its own replica. Within 500 seeds, a voter that had been down since the volume's creation had no record, and counted as absent although its disk was there.
- That backoff first counted from the end of the last comparison. Before the first one that is the zero time, which means no comparison, so a replica stayed unverified. Seed 108 found it.
- Sixteen late orphans had consecutive keys, which looked like ids that a gateway had claimed before the restore. The runbook and the simulated operator then restarted the gateways. But prefetched ids expire after 200 ms.
  A replay showed uploads from 16 s before the restore, which the replicas repeated 172 s later, when all metadata nodes restarted. The gateways' restart is gone again.

## Not fixed in the system

A volume was created on demand, gave out ids, and was lost with the metadata 0.6 s later, before any disk had recorded it. After a rebuild with every disk, its unused ids got 503 until a declaration of loss, which the simulated operator refused to make.
A 404 would rest on an absence: the same disks result if the volume's three disks are unmounted. Assigning only from volumes that a replica has reported would remove the state, but delay the first upload of each collection by a heartbeat.
The 503 names its command, so the operator may now declare the loss, if no catalog has the volume and no upload to the id was acknowledged. That waives no check of any answer.

Two checks demanded more than the documented 503 of an id whose failed upload is stored, after a restart of a majority:

- A read of such an id had to succeed in a later round of tolerated faults. Its 503 is now excused if a voter's disk has one of its contents. A timeout or a failed unconditional delete is not.
- The Go client repeats the delete of an abandoned id only after a read shows that the file is absent or its own, so that 503 keeps the bytes. Deleting without the read could erase another upload after a restore. The simulated operator now deletes the ids whose refusal names `smalti rm`.
