# A client learned the other metadata nodes 10 s late

**Found by** a model tester of the client. Its only address was down for 0.2 s at the start. When that node failed again 3 s later, every upload failed.

**Cause.** The client waited for the refresh interval also after a failed first call.

**Fix.** It asks every 250 ms until a node has answered.

**Test.** `TestMembersAreLearnedSoonAfterAFailedFirstCall`.

**Cost.** Not measured.
