# Restarted index nodes took the time of two wrong clocks

**Found by** a model's reading of an [earlier fix](index-time-follows-stale-reports.md).

**Symptom.** Three of five nodes started, and two of their clocks were 4 minutes off. Modification times and expiry were off by as much.

**Cause.** Without an earlier reading, a node took the median of the three clocks, and passed it to its peers as a reading.

**Fix.** It takes the clock that is nearest to those of the volume servers. Until one answers, it uses the median, shares it with no peer, and asks again every 5 s. A fast median [expires nothing](clock-step-on-all-hosts-expires-objects.md) if it is over a minute ahead of the log.

**No fix is possible** if most volume servers have the same error. Two clocks that are 4 minutes fast beside a right one give the same readings as two right clocks beside a slow one, after an outage that is 4 minutes longer. Refusing writes in both would let one wrong clock stop the index.

**Test.** `TestRestartedNodesWithCloseWrongClocksLeaveTheLogTimeRight`.

**Cost.** Up to two calls to each volume server at a start, only if the clocks disagree. Not measured.
