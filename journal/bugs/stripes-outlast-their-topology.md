# Stripes that no longer fitted the racks stayed forever

- **Found by** model testers of erasure coding and of the upgrade.
- **Symptom.** After a second rack or zone was named, the stripes kept their deleted files, did not survive the loss of the first rack, and failed `status --check` without end.
- **Cause.** A stripe returned to replicas only for lack of hosts, and a new one needed a correct placement, which two domains never have.
- **Fix.** A stripe that would not survive the loss of a domain is retired if no code fits and replicas do (`scheduler/retirement.go`). Few are retired at a time, and each is encoded again as soon as a code fits, so a topology that exists only during a rolling change costs little.
  Any other stripe is encoded again on its own disks. A full replica whose index replica is on the only server of a rack is created elsewhere, and moves back.
- **Failed attempts.** None.
- **Tests.** `scheduler/retirement_test.go`.
- **Cost.** Such volumes take three times their size, up to 80% of the disks. Not measured.
