# Concurrent retirements overfilled a small second rack

- **Found by:** a model tester of stripes.
- **Symptom:** Its disk was up to 96% full, and some volumes ended with three replicas in the first rack.
- **Cause:** The check for room ignored the retirements that had not reserved their replicas yet.
- **Fix:** Each disk must have room for all running retirements too.
- **Test:** `TestAdmittedRetirementsCountTowardTheUtilizationLimit`.
- **Cost:** Fewer retirements run at once near the limit; not measured.
