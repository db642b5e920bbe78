# After a complete rebuild, one failed replica made intact files unreadable

**Found by** a model tester who checked a record of requests.

**Symptom.** One replica of a volume was verified, or was the target of a move. After `admin recover` and the death of its server, 200 of 200 files got 503 beside two or three intact copies. One flipped bit in that replica did the same to one file.

**Cause.** The rebuild read no copy of a file that such a replica stored, and so made it the only holder. The others could become holders only by a comparison with it.

**Fix.** The rebuild compares the copies of each file that would have one holder. If that one is unreadable, a pinned digest, a commit mark or two equal copies decide.

**Rejected.** Letting a replica trust its own mark beside another holder: the mark may be that of a commit which the metadata has lost.

**Test.** `TestOnlyVerifiedReplicaIsNotTheOnlyHolder`.

**Cost.** A rebuild reads such a volume as it reads an open one; not measured.
