# A gateway refused a short burst of uploads

**Found by** a model tester of the gateway. No release has the bug.

**Symptom.** Of 250 files that the link carries in 2 s, 12 to 30% got 503.

**Cause.** The send window starts at 2 MiB, and a gateway's uploads waited for it only 700 ms.

**Fix.** A new queue may last five timeouts while uploads succeed and it shrinks. A queue that lasts longer is an overload, and has the plain timeout until 2 s after its last refusal.

**Failed attempt.** Without the need to shrink, 102 callers with a timeout of 5 s left at the start of an overload, and their files became orphans.

**Test.** `TestFixedTimeoutAdmitsAShortBurst`.

**Cost.** At the start of an overload, a refusal takes two timeouts, and after too large a burst five: 3.5 s for a small file.
