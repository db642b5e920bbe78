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
  apart, with an order between the commits of one key. Every upload would wait for that order, and so for a paused node. That is another commit protocol, and was not attempted.
  Until a copy reaches the metadata nodes after a heartbeat of the other, it also trusts the other's held bits.
- If a majority resumes together, take two runs from one snapshot. In the first, a node assigns an id before the resume, and in the second it does not. An assign changes only that node's memory, so every process
  and disk is then equal. The second run must issue a key, and has no way to avoid that one: a random choice among 2²⁴ keys only makes the repetition rarer. A node that has seen later commands still halts them.

**Tests.** `test/fencing/processes_test.go`. A test cannot copy a process, so it supplies the other copy's vote, heartbeat or writes; no hypervisor was used. `TestTwoDuplicatedProcessesDoNotSaveASecondContent`
and `TestClusterThatResumesFromASnapshotIssuesNoKeyTwice` are expected to fail.

**Cost.** 9 bytes for each heartbeat from cluster version 3 on, and about 18 for each `Sync`. A repeated upload that other replicas vote for takes a lookup more. Neither is measured.
