# Outage reads went on after a rebuild had returned

**Found by** `TestFileThatOnlyADivergedHistoryDeletedWaitsForTheOperator`, which failed about half of its runs on an idle machine. A model tester of the core traced the answer.

**Symptom.** For up to 0.6 s after `admin recover --yes`, a volume server served a file that the rebuilt metadata disputes.

**Cause.** The rebuild told no server. Each learned of it from its next call, and until then the replicas answered for each other from the replaced log.

**Fix.** Before it activates the new log, the coordinator has every server that answered end its outage reads. The rebuild fails, with nothing changed, if one has stopped answering.
A server resumes them only after a later heartbeat has succeeded, which is the case if the rebuild is abandoned and the previous log returns.

**Rejected.** Restarting the servers before the activation drops the copies that they have verified in memory, which a repeated rebuild needs as evidence.
Telling them afterwards races with the coordinator's own restart. A wait in the command covers only the servers that the workstation reaches.

**Test.** `TestRebuildEndsTheReadsWithoutTheLog`.

**Cost.** One call to each server. Outage reads end with the activation instead of up to 0.6 s later.
