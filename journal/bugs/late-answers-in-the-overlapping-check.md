# Answers were late in the overlapping check

**Found by** `make test-faults-overlapping` at `cee42de`, with the seed 20270108 and an upgrade from 0.2.0, on an idle machine of 32 cores. The bug is open.

**Symptom.** Before the finalize, 6,003 commits took 1 to 3.6 s, 425 reads up to 2.1 s, and 50 refusals up to 1.3 s. The first came 1.3 s after the start of the first volume server's upgrade,
when three metadata nodes had been upgraded. A few hundred more answers were late in the 15 minutes after the finalize, nearly all near their end. No answer was wrong.

**Cause.** Unknown; no profile was taken. The same seed had no such delays during the upgrade at `da66c31`, on another machine, so this may be a regression.

**Fix.** None was attempted.

**Test.** Only that run shows it.
