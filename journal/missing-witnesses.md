# Missing witnesses mean 503

## Problem

Release 0.3.0 let two replicas confirm a volume after a restart of a majority, but excused a replica that was drained, missing, replaced at its address or
covered by a declaration. Each excuse had a test that served a deleted file or denied a saved one. After a rebuild, every absent server was excused. A key
without a commit got 404 after the seal, although two replicas might store it. Equal unproven copies were served while a drained replica had the saved content.
The decision was spread over the metadata node and the replica, each with its own conditions.

## Decision

`cluster/readstate` has one enum and one function from it to the answer for a key; its tests enumerate every input. `meta/confirmation` collects the facts,
owns the goroutines that do so, and serves the waiver. The pure part is in `cluster` because volume servers apply it too, and may not import `meta`.

| Question | Options | Choice |
|---|---|---|
| What does a waiver record? | The restart count of the volume; a flag that confirms it forever; the lost replicas | The lost replicas. A count needs a second waiver if the power fails again before repair ends. A flag would also excuse replicas that fail later |
| Who can deny a key without a commit? | Any two replicas; only the first three, which alone take uploads | The first three. A replacement copies only committed files, so its denial proves nothing |
| What if those have been moved away? | 503 for every unsaved id; a list of retired disks to ask; a bit for each that has reported having no uncommitted copy | The bits. Without them, two routine moves after a power loss would make every unsaved id of the volume 503. A list needs a second mechanism for volumes stored by earlier releases |
| What if a removed one keeps uncommitted copies? | It may have any key; ask it about each key; it reports those keys to the log once | The report, of up to 4,096 keys (16 KiB on each metadata node). The metadata does not record where a removed replica is, and an answer would last only while its server runs |
| When is an empty volume dropped? | Once every server has answered; once no unsaved id can be a saved file | Both. The servers' answers omit removed servers and unlisted disks, so they are no proof by themselves |
| Does a drain still count for the history as a whole? | | Yes. That step only detects a restored log, and lets other volumes take uploads. It confirms no volume |

## Wrong guesses

- "Deletes take effect despite the 503" was true only at the surviving replica. The client, the redirect of a metadata node and other volume servers first looked the
  volume up, and got the 503. A lookup that only routes a request now needs no confirmation while a replica runs.
- Counting copies alone would turn every upload that a metadata outage interrupted into 503 until the seal. If all three replicas have run since the volume's
  creation and none acknowledged the key, their memory proves that it failed, so it gets 404.
- At first a replica could be cleared only at its removal. In 6 of 100 seeds of the whole-system simulation, repair replaced two replicas while they were down, and every
  unsaved id of the volume kept its 503 although both disks returned. A removed replica now reports before it erases itself.
- That report was all or nothing, so one failed upload on each of two removed replicas kept every unsaved id of the volume at 503. And before the finalize,
  when the log cannot record a report, a removed replica erased itself without one. It now reports its keys, and keeps its emptied store until the finalize.
  The simulation hid both, because it deleted every id whose 503 named `smalti rm`. Until a fault destroys data, it now deletes only ids that two of the first three replicas store.
- A volume without any disk was in no list, because without a restart it was confirmed. It became a state of its own.

## Cost

- Losing two replicas during an outage of the metadata majority needs two commands of an operator.
- An id that was never saved can get 503 until it is deleted: for example after two failed uploads with different content, or once two of the first
  three replicas were removed and cannot report. That is so for one with more than 4,096 uncommitted copies, one that never created its store, and one that was erased
  before cluster version 4: by an earlier release, or while its volume did not keep uncommitted copies yet.
- A read makes one binary search in the volume's disputed keys, which are nearly always none. Uploads are unchanged.
