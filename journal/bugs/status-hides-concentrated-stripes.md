# The status was healthy with too many shards in one zone

- **Found by** a model tester of large sites.
- **Symptom.** After zones were named, a zone had up to 6 shards of RS(10,4) stripes. The status had no warning, and reads failed without that zone.
- **Cause.** Only the planner compared groups with the failure domains.
- **Fix.** The status counts the volumes whose group violates the placement rules, as a warning. Those that would not survive the loss of a domain fail `status --check`.
- **Failed attempts.** None.
- **Tests.** `TestStatusCountsStripesThatNewLabelsConcentrate`, `TestConcentratedStripesAreAProblem`.
- **Cost.** One pass over the groups for each computation of the totals. Not measured.
