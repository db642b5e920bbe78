# A caller's pool stayed collapsed after an outage

This bug is open.

**Found by** a model tester of outages. With `net/http` and `MaxConnsPerHost`, uploads through a gateway kept failing for all 12 s after a partition had healed, in about a third of the runs.

**Cause.** Each request got its connection just before its deadline, expired and closed it, and the reconnects used up the caller's CPU. The refusals that empty such a queue start only if the gateway itself is short of CPU. It used 0.3 to 0.8 of its core.

**Failed attempt.** An idle gateway also refused requests on new connections while one request in eight was the first of its connection, and was closed by its client before a prompt answer.
That was never shown to end the collapse, and it was removed: the gateway cannot tell a request that expired in its caller's queue from one that was canceled.
A model tester canceled 120 uploads a second, as a reverse proxy does for browsers that leave, and the idle gateway refused 185 of 250 uploads of another program.

**Remedy.** The caller limits the wait for a connection, and starts the request's timeout after that wait.

**Test.** `TestCallerWithABoundedPoolRecoversFromAnOutageAtAnIdleGateway` shows the collapse in simulated time, with `net/http`'s pool, the gateway's admission, and a caller whose spare CPU allows fewer connects than requests.
Cheap connects or one period of refusals end it. Its outage holds every request, so it omits the circuit breaker, which prevents the start of a collapse in some runs.
`TestCanceledRequestsDoNotMakeAnIdleNodeRefuseOthers` covers the harm of the attempt.
