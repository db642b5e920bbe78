# Phases of an import, and its suspension by a rebuild

Release 0.3.0 gave wrong answers for imported ids in two ways. [Imported volumes](../docs/imports.md) describes the result.

## Without any fault

| In 0.3.0 | Now | Cost |
|---|---|---|
| Without forwarding, every pass cut its volume over. A file that was then deleted at SeaweedFS got 200, and a later or refused one 404 | One cutover rule: all replicas were imported without a refusal while read-only, or `--source-stopped` | A flag. One refused file keeps its volume at 503 until `rm` or `--switch` |
| A reserved volume got 404 until its first pass | 503 | A mistyped old id gets 503 until the finish |
| `finish-import` checked nothing, and `--undo` let importers undo deletes | It lists the ids and needs `--yes`; `--undo` suspends the import | A flag, and a command |

Deleting the early cutover looked like one condition, but two features had rested on it. A manifest read its chunks by their ids, so a volume with a
manifest and its own chunks could never be cut over; the importer now reads them through the volume's last published map. And `rm`, the remedy for a refused file, got 503
before the cutover; it is now recorded. A delete in a volume without any pass still gets 503, since each would create an import volume for an id that the client chose.

A run that leaves a volume neither cut over nor forwarded exits with 6. With 0, a script written for 0.3.0 could remove the directories that the cutover still needs.

## After a rebuild

| Option | Result |
|---|---|
| Detect absent import volumes (0.3.0): two counters, a digest and up to 128 disk ids in every position | Missed an import volume of which no present disk had a trace, and could block a complete rebuild |
| Merge the state of returning disks (0.3.0) | Could not tell an importer's garbage from a client's delete, and so lost a file |
| Refuse a rebuild during an import | Impossible: `finish-import` needs the metadata |
| Suspend volumes that are cut over too | Safe, but every imported file would get 503 after each rebuild, also years after the move |
| **Suspend forwarding and importers until a declaration and a waiver** | Chosen. Two more commands after each rebuild |

A volume that is cut over stays readable. That is safe because a map published from the cutover on now reaches two catalogs of *every* import volume of its reserved volume, so
any confirmed one names the last map; because every import volume and archive must be confirmed; and because the state counts its archives.

The operator's repeated deletes are recorded without the map, which may be unreadable. In an unconfirmed volume they get 503 although they take effect: a server that has cached the map
learns of the record only through its feed.

## Wrong guesses

- **"With the fence, deleting the restore code needs no replacement."** The rebuild took each import volume's state from its highest epoch. After a rebuild from one outdated replica, that replica has
  the highest epoch, so a second rebuild with all three lost the cutover and the recorded deletes. The restore code had hidden this. A test on real processes found it; the rebuild now merges every report.
- **"A waiver needs no knowledge of imports."** Before the cutover, the map would keep naming lost files, the next pass would skip them, and the guide would then remove their last copies from SeaweedFS.
  The waiver now discards such a map. This was found by reading.
- **"`missed_imports` can be deleted."** A catalog of 0.3.0 may hold the only copy of a delete there. Nothing writes the field now, and a server settles what it finds. Tombstones are not translated any more:
  in a real upgrade from such a state, 5 of 5 recorded deletes were repeated, and 5 of 5 deletes after the cutover needed either another rebuild or their repetition before the waiver. So the waiver now asks every server, and refuses until that rebuild.
- **"No disk with a drop that lacks its secret registers any more."** One that 0.3.0 had admitted does, and its files were served. The 503 is back, and the finalize refuses while it lasts, since only the memory of the other replicas has it.
- **"A cutover is never undone."** A volume whose map was lost then stayed at 503. The waiver now undoes it. The declaration must not: a returned disk may still have the map.

## Size

Without tests and generated code, 1,302 lines went and 1,222 came, of which about 150 only moved. `importphase` has the two enums, the transition function and the one function that gives each answer; its tests enumerate all inputs.

| Files outside the importer and the commands | 0.3.0 | Now |
|---|---|---|
| That read a phase, a cutover or the state of absent import volumes | 28 | 23 |
| That name any import field or function (outside `seaweed`) | 56 | 57 |

The second count did not fall. Most of those files carry the state in one to five lines, through snapshots, catalogs and heartbeats, and salvage and confirmation are new readers.
Removing them needs a module of the metadata with its own snapshot section, which changes formats.
