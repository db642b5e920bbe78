# A form field named `ttl` was ignored

**Found by** a model's review of the interfaces.

**Symptom.** A form with `ttl=3m` got 201, and its file never expired. In the URL, the parameter gets 400.

**Cause.** Only the query was checked.

**Fix.** The fields `ttl`, `replication`, `dataCenter`, `dataNode` and `diskType` are checked as parameters, before or after the file.
Other names, such as `type` and `width`, stay ignored, because applications use them for their own fields.

**Test.** `TestFormFieldForExpiryIsRefused`.

**Cost.** A form that has such a field must drop it.
