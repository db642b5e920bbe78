# Behind a proxy, a tus upload got a URL that did not work

**Found by** a model tester of public bug reports.

**Symptom.** Behind the packaged nginx and HAProxy examples, `Location` began with `http://`. It also lacked the path of `public-address`.

**Cause.** tusd takes the scheme from forwarded headers, which the examples did not set, and its base path is fixed.

**Fix.** `Location` is below `public-address` if that is set. The examples forward the scheme, and behind a proxy that forwards only the address, the URL has no scheme.

**Failed attempts.** None. A relative URL was not chosen, because applications pass `Location` to browsers.

**Tests.** `TestLocationLeadsThroughTheProxy` in `test/tus`.

**Cost.** None.
