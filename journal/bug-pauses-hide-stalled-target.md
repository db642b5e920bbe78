# Short pauses of a stalled target kept another disk from taking over

Found by a model tester of the fixes. No release has the bug in this form.

**How it showed.** A target that could not reach its sources was paused for 3 s every 25 s. After 110 s the volume still had two copies, and a spare server was unused.

**Cause.** Since [the fix for a pause that erased a complete target](bug-lost-file-stops-repair.md), each change of the target's availability reset its stall time.

**Fix.** The stall time is suspended while the replica is unavailable, for a repair as for a move. Progress, or a period without a source, still resets it.

**Test.** `TestUnavailableTargetSuspendsItsStallTime`.

**Cost.** No change of a format. The conditions for erasing a target are the same.
