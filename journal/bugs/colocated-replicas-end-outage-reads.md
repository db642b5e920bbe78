# A volume with two replicas on one server had no outage reads

**Found by** a model tester of the core, on real processes.

**How it showed.** After a disk had moved to a server with another replica of its volumes, 20 of 20 reads got 503 without the metadata majority.

**Cause.** An outage read needs a report of every replica, and a server reported only for the one that it had opened.

**Fix.** The open replica reports for the other one, once that one's disk is usable. It has then reloaded its file states past the disk's token, so it has every delete of the disk's earlier server.
The report includes the delete intents of both disks, and claims no verified copy.

**Tests.** `TestOutageReadsContinueWithTwoReplicasOnOneServer`, `TestServerWithTwoReplicasAnswersForBothWithoutTheLog`.

**Cost.** Not measured.
