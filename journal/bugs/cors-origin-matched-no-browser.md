# `cors-origins` accepted values that no browser sends

**Found by** a model tester of the HTTP interfaces.

**Symptom.** A node started with `https://example.com:443`, `https://*.example.com` or a URL with a path, and refused every preflight.

**Cause.** Values were compared with the `Origin` header as text, after a check for `://`.

**Fix.** Each value is parsed and serialized as a browser does, without a default port. A wildcard, a path and a host that is not ASCII are refused.

**Test.** `TestCORSOriginMatchesABrowserOrIsRefused`.

**Cost.** A node with such a value no longer starts.
