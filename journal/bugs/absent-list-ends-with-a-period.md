# The list of absent servers in a refusal could not be pasted

**Found by** a model tester of the rebuild.

**Symptom.** The runbook says to add the `--absent` list that the refusal prints. A paste up to the next space was refused for its last address.

**Cause.** A period followed the list.

**Fix.** The message ends with the list, like the refusal of `--declare-loss`.

**Test.** `test/fencing/inventory_test.go`.

**Cost.** None.
