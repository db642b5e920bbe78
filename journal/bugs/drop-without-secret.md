# A rebuild can serve the files of a volume that release 0.2.0 dropped

**Found by** a model tester of [the repeated drops](rebuild-revives-deletes.md). It is partly fixed.

**Symptom.** Two replicas miss the deletes of all files of a volume, and 0.2.0 drops it. The metadata is rebuilt from those two, which serve the files. They still did after the third had returned,
if 0.2.0 had rewritten its catalog. Another rebuild, with that disk, gives the volume 503.

**Cause.** 0.2.0 acknowledged a delete that one replica had, and its rewrite leaves only the id of a dropped volume.

**Why no rule can decide it.** While the third disk is absent, no source has a trace of the deletes. Afterwards two cases leave the same bytes on all three disks: this one, and one in which
the third disk missed the volume's creation, and then had an empty volume with that id in a restored history, which dropped it. The files are deleted in the first, and saved in the second.

**Fix.** The drop is therefore not repeated, and the files get 503. A first replica of a rebuilt volume whose catalog has such a drop tells the others every second, and each refuses reads while that replica is a member.
A delete of the files ends the doubt one way, and a move of that replica the other. On real processes with the data of 0.2.0, 10 of 20 deleted files were served after the return before the fix, and none in three runs with it.

**What remains.** The reports are in memory. A replica serves the files until its first report after a start, which takes up to a second or as long as the reporter is down. An automatic move of the reporter ends the 503 too.

**Considered, and not built.**

- A later volume whose secret both disks have proves a common history. Two of 7,200 disks rarely share a second volume.
- A durable 503 needs a state in the metadata, so cluster version 3. But a finalize needs every server, and a running one learns of the drop.
  At version 3 it would thus help only if both other disks were unmounted throughout, or are restored copies.

**Tests.** `test/fencing/anonymous_drop_test.go`, with an expected failure for what remains.

**Cost.** Three messages a second for each such volume, and a new procedure, which 0.2.0 lacks. In the second case above, saved files get 503 until the move. [The status shows it](status-hides-drop-without-secret.md), and the error names the command.
