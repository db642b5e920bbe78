# A clock step on all hosts expired objects early, and its correction froze modification times

**Found by** a model's reading of the [first fix](clock-step-expires-objects.md).

**Symptom.** When the clocks of the index nodes and of the volume servers jumped ahead together, lifecycle rules and tus uploads expired at once. After a correction of over 5 minutes, all writes shared one modification time.

**Cause.** One log time both dated writes and expired them. It had to follow a confirmed step, or writes after a suspension would be backdated. It could not continue ahead of the clocks, or it would expire more.

**Fix.** From cluster version 5 on, the state has a second clock, which only expires objects and uploads. It advances by what a node's monotonic clock has measured, and adds any other step once every report has shown it for 24 hours. The pending step is in the state, so restarts neither confirm nor prolong it. The log time now continues at nine tenths of the real rate after a correction of any size.

**Rejected.** Delaying the step in the log time: writes after a suspension would be backdated, and then expire early. Lowering the log time: holds and the garbage queue depend on its order, and an overwrite would get an earlier time than the object that it replaces.

**No fix is possible** for a step that persists. In one execution, all hosts are suspended for two days. In another, all their clocks are set two days ahead. Every clock reading and message is the same from then on. An object that is due must eventually expire in the first, so it expires early in the second. Writes get the stepped time in both, and later writes must not get earlier times, so modification times stay ahead after a correction.

**Tests.** `TestClockStepOnAllHostsExpiresNothingEarly`, `TestWriteTimesAdvanceAfterALargeBackwardCorrection`, `TestExpiryTimeFollowsOnlyAStepThatPersists`, `TestPendingStepKeepsUploadsUntilTheirAbort`.

**Cost.** After an outage of all index nodes of over a minute, or a restore, expiry is late by that gap for 24 hours. Steps of up to 10 s, or a minute at a start, count at once. A lead of the modification times takes ten times its size to vanish. Two more numbers in each report; not measured.

**More witnesses do not help,** such as the signed dates of requests, or the clocks of gateways and metadata nodes. A node sees only readings, and never the true time. Take any execution in which a set of clocks steps an hour ahead of the right ones. In a second one, the true time is an hour later throughout: every clock was an hour slow, and that set is corrected. All readings, signed dates and monotonic clocks are equal. A rule that rejects the step in the first keeps a wrong time in the second, although the set is right there and includes most index nodes and half of the volume servers. Further witnesses only change which set decides.
