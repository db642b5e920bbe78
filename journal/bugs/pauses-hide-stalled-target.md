# Short pauses of a stalled target kept another disk from taking over

Found by a model tester of the fixes. No release has the bug in this form.

**How it showed.** A target that could not reach its sources was paused for 3 s every 25 s. After 110 s the volume still had two copies, and a spare server was unused.

**Cause.** Since [the fix for a pause that erased a complete target](lost-file-stops-repair.md), each change of the target's availability reset its stall time.

**Fix.** The stall time is suspended while the replica is unavailable, for a repair as for a move. Progress still resets it.

**Second case.** A period without a source reset it too, so pauses of the only source hid a stall in the same way. It now suspends the time as well. With a pause of 3 s every 20 s,
real processes reported no stall in 60 s before, and do now. The test's assertion of that reset was replaced by one of the exact resumed time, and one that progress without a source resets it.

**Tests.** `TestUnavailableTargetSuspendsItsStallTime`, `TestPausesOfTheOnlySourceDoNotHideAStall`.

**Cost.** No change of a format. The conditions for erasing a target are the same.
