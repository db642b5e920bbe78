# `smalti ls` exited with 5 in a healthy cluster

**Found by** a model tester of recorded histories.

**Symptom.** After any earlier restart of the metadata majority, about one call in eight reported an unconfirmed volume while the last files of encoded volumes were deleted. `smalti status --check` passed.

**Cause.** A confirmation follows from the heartbeats of the current replicas. Moves that follow each other faster than those leave a volume unconfirmed for a moment. Reads then ask the replicas; the listing does not.

**Fix.** `ls` repeats a page that awaits a confirmation for up to 5 s, unless its list already has a gap.

**Failed attempts.** None.

**Test.** `TestListWaitsForAConfirmationUnlessItHasAGap`.

**Cost.** While a volume stays unconfirmed, `ls` takes 5 s longer.
