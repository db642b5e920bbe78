# 2,000 servers in three zones

## The question

Do 2,000 volume servers, which all take uploads, hold 120,000 uploads/s beside 300,000 reads/s through gateways, with no failed upload, a p99.9 under 250 ms in each second after
a node, a rack or a zone fails or returns, and no upload over 1 s? If not, what grows with the number of servers?

One machine cannot answer it. At the site's rate little is batched, so an upload costs about 1 ms of CPU over all roles and a read about 0.4 ms: over 200 cores.
A ninth of the hosts first gives the CPU for each host, from which the full cluster is sized.
