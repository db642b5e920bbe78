# The forwarded deletes of all old volumes depended on three disks

**Found by** a model tester of the operator's tools.

**Symptom.** Ten servers forwarded a delete for each of 60 old volumes. All 60 parts were on three servers, and with two of them down, 60 of 60 further deletes got 503.

**Cause.** A part went to the disks of the lowest utilization, which a part of 0 bytes does not change.

**Fix.** An empty part goes to random disks, within the rules for failure domains and free space. With the two servers down that have the most parts, 7 of 60 deletes get 503.
A part with files still goes by utilization, which it raises.

**Test.** `TestEmptyPartsAreSpreadOverDisksOfUnequalUtilization`.

**Cost.** Any two servers may now share a few parts.
