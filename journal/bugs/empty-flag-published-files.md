# An empty flag was taken for an omitted one

**Found by** a model tester of the clients.

**Symptom.** `smalti put --collection "$unset"` saved the file in the public default collection, and exited with 0.

**Cause.** An empty string equals the default of its flag. Three commands had checks of their own. `restore --exclude`, `restore --prefix`, `ls --candidates` and `import --live-ids` had none.

**Fix.** One check follows the parsing of every command. It refuses an empty value of each flag that has no environment variable, apart from a list of exemptions.

**Test.** `TestEmptyFlagValueIsRefusedIfItWouldChangePrivacyExpiryOrScope`.

**Cost.** A script that passed `--collection ""` must pass `default`, or omit the flag.
