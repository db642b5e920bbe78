# A client with an `assign` token left the files of failed uploads

**Found by** a model tester of the HTTP API.

**Symptom.** After three short losses of the metadata majority, 24 files were live whose ids no caller of a gateway's `/submit` had received.

**Cause.** The delete of an abandoned id needed an `api` token, and its refusal had no caller to report to.

**Fix.** An assign over the binary protocol also returns an abandon token for its ids. If a delete of an abandoned id is denied, the client calls `Abandon`, which needs that
token and an `assign` token. `Assignment` and HTTP replies never contain it, and no HTTP request accepts it.

**Rejected.** The upload token as the proof, because browsers get it. Deleting only ids that are not saved, because these files are saved.

**Tests.** `TestOnlyTheAbandonTokenOfAnIDAbandonsIt`, and `TestSecuredCluster` for the client.

**Cost.** No server can tell whether a reply arrived, so a program that has an `assign` token and speaks the binary protocol can delete the ids that it assigned itself, for 24 hours.
One more HMAC and 58 bytes for each run of up to 255 ids; speed was not measured. Ids that an earlier release assigned still stay.
