# A gateway refused a short burst of uploads

**Found by** a model tester of the gateway. No release has the bug.

**Symptom.** Of 250 files that the link carries in 2 s, 12 to 30% got 503.

**Cause.** The send window starts at 2 MiB, and a gateway's uploads waited for it only 700 ms.

**Fix.** A new queue may last five timeouts while uploads succeed and it shrinks. A queue that lasts longer is an overload, and has the plain timeout until 2 s after its last refusal.

**Failed attempt.** With this and fewer hedges on a full link, 86 to 225 of 3,000 callers timed out at twice the link's rate, against 0 to 24 before.
On a congested link, the window now stops doubling while any upload is older than 500 ms. Three runs then had 0, 6 and 49 timeouts, and confirmed 1,264 to 1,493 uploads, against 1,187 to 1,270 before.

**Test.** `TestFixedTimeoutAdmitsAShortBurst`.

**Cost.** At the start of an overload, a refusal takes two timeouts, and after too large a burst five: 3.5 s for a small file.
