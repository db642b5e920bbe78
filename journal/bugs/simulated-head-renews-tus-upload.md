# The simulation renews the tus upload whose expiry it awaits

**Found by** 3 of 18 seeds with `-index -fault='and lost servers'`, at a development commit of release 0.4.1.

**Symptom.** "Resumable uploads expire" did not converge in 4 minutes. In most other seeds it took until the polls were 15 s apart.

**Cause.** The check polled with `HEAD`, which renews a finished upload. Also, an outage of all index nodes of over a minute delays every expiry by its length, for 24 hours. The manual says both.

**Fix.** The check sends no `HEAD` until the index's expiry clock has passed the last `Upload-Expires`. It does not wait while that clock is over 10 s late after faults beyond the tolerated ones. The product is unchanged.

**Test.** The same seeds. **Cost.** None in the product.
