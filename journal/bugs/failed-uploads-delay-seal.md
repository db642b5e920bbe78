# Failed uploads delayed a seal for minutes

Found by a model tester of the confirmation of volumes. No release had it.

**Symptom.** 250 uploads failed with one copy each, because two hosts had lost power. After a restart of the metadata nodes, the seal and the drain took 176 s to over 480 s, instead of 63 s.

**Cause.** [Ten failed passes](repeated-upload-prevents-seal.md) over the interrupted uploads could delay the seal. In a pass, every key waited for the silent peers.

**Fix.** The limit is a time, and is checked for each key: 30 s of nothing but failures in a confirmed volume. A success restarts it, so repeats that make progress still precede the seal.

**Test.** `TestRepeatsThatWaitForSilentPeersDoNotDelayTheSeal`.

**Cost.** A repeatable upload behind a minute of failing ones can miss the seal. If a restore had lost its commit, it then needs a rebuild.
