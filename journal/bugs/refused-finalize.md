# A refused finalize ended the rollback

**Found by** a model tester of the operator's tools.

**Symptom.** A volume server was rolled back while `admin finalize` checked the versions. The command refused, and all five metadata nodes then panicked on 0.1.0.

**Cause.** The refusal was the result of `RaiseVersion`, so that command was in the log. 0.1.0 does not know its kind, and 0.2.0 does not know version 3.

**Fix.** The node looks for new registrations before it proposes, so a refusal leaves nothing in the log. From version 3 on the command cannot fail: it revokes a server that registered in the remaining milliseconds, and the next registration checks that server's version.
A proposal that times out says that the outcome is open.
Elsewhere: the commands of imports and restarts are refused by version before they are proposed.

**Tests.** `TestRefusedFinalizeLeavesNothingInTheLog` in `internal/metaserver`, and `TestFinalizeRevokesAServerThatRegisteredAfterTheCheck`.

**Cost.** A server that is rolled back in those milliseconds is out of service until it is upgraded.
