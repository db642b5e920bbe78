# With two metadata nodes down, one wrong clock changed lifetimes

**Found by** a model tester of clocks.

**Symptom.** A slow clock gave read tokens that had already expired, and by the code ended a maintenance early. A fast one refused valid tokens, and kept a file with a ttl of 100 s for 269 s.

**Cause.** Three clocks bound the time only by their extremes. Tokens and maintenance started at the lower bound.

**Fix.** Each node reads the clocks every second. Imprecise bounds narrow to the range between the median and the last precise time, advanced by the monotonic clock. Every lifetime starts at the upper bound, and no token is issued if the bounds are over 5 minutes apart.

**Rejected.** The median alone: two slow clocks of three would expire files early.

**Test.** `TestBoundsWithTwoSilentNodes`, `TestUncertainTimeExtendsAMaintenanceAndRefusesReadTokens`.

**Cost.** One round of calls a second at each metadata node. Not measured.
