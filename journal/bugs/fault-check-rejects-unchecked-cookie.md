# A forwarded delete with a wrong cookie got 202

**Found by** a model that ran `make test-faults-overlapping`, once, on overloaded cores.

**Symptom.** The check reported "request served without permission". With all three servers of SeaweedFS 4.18 paused, 5 of 5 deletes with a wrong cookie got 202. They deleted nothing.
In an erasure-coded volume on four servers, so did 23 of 40 with one server paused, and 21 of 29 with two killed.

**Cause.** Only the old cluster knows the cookies of a forwarded volume. A delete that it did not answer in 3 s was recorded with its cookie, since beside one paused server [no server answers a right one](forwarded-deletes-return.md).

**Fix.** A hedged HEAD precedes the delete, and needs only one server. An unanswered delete is recorded only if that confirmed the cookie, or if at least half of the servers lack the key. Otherwise it gets 503.
A 500 for unreadable shards counts as no answer.

**Failed attempt.** The check was changed to accept that 202. This hid the bug, and is reverted.

**Rejected.** A HEAD after the timeout: the server has then deleted its copy, and denies the right cookie too.

**Tests.** `TestDeleteAtHangingServersIsUnansweredOnlyWithACheckedCookie` and `TestMisleadingAnswersOfTheOldCluster`. Against SeaweedFS with one or two of three servers paused, 20 of 20 wrong cookies got 400, and 20 of 20 right ones 202. With three paused, all got 503.

**Cost.** One more request for each forwarded delete, and 0.2 s for each unresponsive server that is asked first. Deletes get 503 while no old replica answers, as in 0.2.0.
In an erasure-coded volume, one paused server suffices for the files in its shards: 18 of 40 deletes got 503, as did 18 of 40 reads. No answer of SeaweedFS then tells a right cookie from a wrong one.
