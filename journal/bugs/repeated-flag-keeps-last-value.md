# A repeated flag silently lost all values but the last

- **Found by** a model tester of the name index.
- **Symptom.** `admin ok-to-stop --server A --server B` checked only B, and exited with 0. `restore --exclude A --exclude B` likewise ignored A.
- **Cause.** The parser keeps the last value of a single-valued flag.
- **Fix.** Each command but the nodes, `dev` and `bootstrap` refuses different values of such a flag with exit code 2. A flag still overrides the environment and the config file.
- **Failed attempts.** None.
- **Tests.** `TestOperatorCommandRefusesDifferentValuesOfASingleValuedFlag`, `TestFlagOverridesTheFileAndTheEnvironment`.
- **Cost.** A script that overrides an earlier flag with a later one must drop the earlier one.
