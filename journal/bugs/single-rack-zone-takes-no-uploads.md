# The loss of one of two zones stopped all uploads

- **Found by** a model tester of the core.
- **Symptom.** The remaining zone had one rack and less than half of the servers. Every upload got 503 until the other zone returned.
- **Cause.** A new volume needed two reachable replicas in different racks until the absent servers counted as dead, which they never do while they are the majority.
- **Fix.** While only a zone with a single rack is reachable, replicas are separated by host.
- **Failed attempts.** None.
- **Test.** `TestVolumesAreCreatedInTheSingleRackOfTheRemainingZone`.
- **Cost.** Each volume of the outage moves one replica afterwards. Not measured.
