# The check of clock steps stopped an index whose clocks were permitted

**Found by** a model tester of the name index, before a release had it.

**Symptom.** With the volume servers 2 minutes behind, index nodes stayed unready after an outage of 65 s. With a log time an hour ahead, each node that was upgraded before the volume servers stayed unready. PUTs got 503.

**Cause.** The [first fix of clock steps](clock-step-expires-objects.md) failed in two ways. It required witnesses within a minute, though clocks may differ by 5.
It also counted a 0.4.0 server as having reached any time, which refutes every backward step.

**Fix.** After a start, the witnesses may differ by 5 minutes. A running node accepts a step if they are within that limit and nearer to the new time than to the old one.
A 0.4.0 server is no witness, and a step needs none while half of those that answer run that release.

**Tests.** `TestClockStepEntersTheLogOnlyWithWitnesses`, `TestVolumeServersOfAnEarlierReleaseRefuteNoClock`.

**Cost.** Index clocks that are up to 5 minutes ahead at a start expire objects that much early. Not measured.
