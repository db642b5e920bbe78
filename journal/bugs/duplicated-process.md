# A process that was cloned or resumed with its memory went unnoticed

**Found by** a model, from the documented limits.

**Symptom.** Two contents got 201 for one id, each with the vote of one copy of a volume server. A resumed metadata node assigned from the keys that it had held at the snapshot.

**Cause.** Both copies have one token and one generation. A metadata node noticed the rollback of its disk and recovered that, but kept its key pool.

**Fix.**
- A metadata node refuses the commit of a saved file if it names a replica that is no holder. The coordinator then compares its content with a holder's.
- Each heartbeat has a nonce from the kernel, and each reply names the last heartbeat in the log. A server that did not send that one stops serving, and its disks become outdated copies.
  The sequence number alone misses a copy that keeps pace. A step between the clocks was rejected: a resumed guest's clock need not step, and setting a clock is an ordinary fault.
- A metadata node that has served, and learns of a later version of its disk, assigns nothing more, and restarts within its process once the disk is recovered.

**What remains.**
- The second commit passes if the same two replicas vote for it, or if its node has not applied the first. It then equals a client's repetition of one content, which must get 201. Only a digest in each commit tells them
  apart, with an order between the commits of one key.
  Until a copy reaches the metadata nodes after a heartbeat of the other, it also trusts the other's held bits.
- If a majority resumes together, take two runs from one snapshot. In the first, a node assigns an id before the resume, and in the second it does not. An assign changes only that node's memory, so every process
  and disk is then equal. The second run must issue a key, and has no way to avoid that one: a random choice among 2²⁴ keys only makes the repetition rarer. A node that has seen later commands still halts them.
  This rules out every fix if the volume servers resume too. If they do not, they could witness each assign. We did not build that: every assign would then need a call to them.

**Attempts.** Each was built and run. For the first two, a simulation sent two commits of one key with different digests to two metadata nodes at once, for 100 keys.

| Attempt | Result |
|---|---|
| Each commit carries and pins its digest, and stays commutative | A later second content is refused. But both concurrent commits were saved for 82 keys |
| The same in slot order, where the first digest wins | Exactly one commit was saved for every key |
| A node assigns its held keys in random order | With 1,024 held keys, and 20 assigns before and after the resume, 42 of 100 runs repeated a key |

The second one works, and was left out. A pin took 66 bytes of each metadata node's memory, against two bits for a file today. Even 16 bytes are 64 GB at 4 billion files, so pins would need a new format that
drops them after the seal. Every upload would also [wait for a paused node](../commutative-commit.md). That replaces the commit protocol, for a fault that takes a clone of a running process.

**Tests.** `test/fencing/processes_test.go`. A test cannot copy a process, so it supplies the other copy's vote, heartbeat or writes; no hypervisor was used. `TestTwoDuplicatedProcessesDoNotSaveASecondContent`
and `TestClusterThatResumesFromASnapshotIssuesNoKeyTwice` are expected to fail.

**Cost.** 9 bytes for each heartbeat from cluster version 3 on, and about 18 for each `Sync`. A repeated upload that other replicas vote for takes a lookup more. Neither is measured.
