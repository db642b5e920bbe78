# An assign with `rack` used a rack in maintenance

- **Found by** a model tester.
- **Symptom.** The reply named a server in maintenance. Such a rack gets no new volume, so the assigns would get 503 once its volumes were full.
- **Cause.** The rack was a constraint whatever its state.
- **Fix.** The assign ignores a rack that has a server in maintenance, and none that takes uploads.
- **Failed attempts.** None.
- **Test.** `TestMaintenanceOfARack`.
- **Cost.** An assign with `rack` scans the servers until it finds one of the rack. Not measured.
