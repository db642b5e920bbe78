# Maintenance hid refused deletes

- **Found by** a model tester of the core.
- **Symptom.** With one server in maintenance and the other two at new addresses, every delete got 503, and `status --check` passed.
- **Cause.** The awaited addresses omitted a volume with a replica at a former address, whose absence is reported instead. An absence in maintenance is not reported.
- **Fix.** A server in maintenance no longer excuses the volume.
- **Failed attempts.** None.
- **Test.** `TestMaintenanceDoesNotHideTheAddressesThatDeletesAwait`.
- **Cost.** None.
