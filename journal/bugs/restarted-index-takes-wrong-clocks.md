# Restarted index nodes took the time of two wrong clocks

**Found by** a model's reading of an [earlier fix](index-time-follows-stale-reports.md).

**Symptom.** Three of five nodes started, and two of their clocks were 4 minutes off. Modification times and expiry were off by as much.

**Cause.** Without an earlier reading, a node took the median of the three clocks, and passed it to its peers as a reading.

**Fix.** It takes the clock that is nearest to those of the volume servers. Until one answers, it reports no time, so writes get 503. A list without a volume server confirms no time either. Only beside volume servers of 0.4.0, which report no clock, does it use the median, as that release did.

**Failed attempt.** Using the median until a volume server answers. The log time never decreases, so one such report was enough.

**No fix is possible** if most volume servers have the same error. Two clocks that are 4 minutes fast beside a right one give the same readings as two right clocks beside a slow one, after an outage that is 4 minutes longer. Refusing writes in both would let one wrong clock stop the index.

**Tests.** `TestRestartedNodesWithCloseWrongClocksLeaveTheLogTimeRight`, `TestRestartedNodesWithCloseWrongClocksWaitForAVolumeServer`.

**Cost.** Up to two calls to each volume server at a start, only if the clocks disagree. The wait is rarely longer than that for the archive, which is on those servers. Not measured.
