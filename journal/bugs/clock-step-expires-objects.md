# A clock step on most index nodes expired objects early

**Found by** a model's reading of the documented limits.

**Symptom.** If the clocks of a majority jumped ahead, lifecycle rules and tus uploads expired early. After the correction, modification times stood still.

**Cause.** Each node reported its wall clock, and the log time never decreases.

**Fix.** A node compares its wall clock with its monotonic one, and after a start with the log time. It reports a step of over a minute only if the clocks of at least half of the volume servers that answer confirm it.
Otherwise it continues from its monotonic clock or, after a start, reports nothing and is not ready.

**Rejected.** Ignoring every step: after a suspension or a correction, writes would be backdated. The metadata nodes as witnesses: they usually share the hosts.

**Still possible.** A step on the index's hosts and on half of the volume servers together looks like a suspension.

**Test.** `TestClockStepEntersTheLogOnlyWithWitnesses`.

**Cost.** After a stop of over a minute, the index takes writes only once a volume server answers. Not measured.
