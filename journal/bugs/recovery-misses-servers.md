# A recovery missed running servers after a node was replaced

Found by model testers of the metadata tier and of the operator's tools.

**Symptom.** After the first metadata node had moved to a new address, a rebuild lacked running servers. 484 of 584 files got 404, and the status was healthy.

**Cause.** Servers announced themselves only to their configured addresses, and the coordinator used only its own announcements.

**Fix.** Servers also announce to the members that they have learned, and the coordinator unites the announcements of all nodes. The session's other broadcasts already used the learned list.

**Tests.** `TestServerAnnouncesItselfToLearnedNodes`.

**Cost.** One more call to each metadata node for a plan.
