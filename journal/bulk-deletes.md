# Bulk deletes

## Problem

Since 0.3.0 a delete waits for two catalogs, and costs about as much CPU as a small upload. Only uploads were paced in an overload, so a purge took their
share of the processors and of the 1,024 HTTP requests in progress. With about 35,000 deletes a second on six servers that were killed in turn, three of four runs failed 15 to 32% of the uploads.

`make test-purge` reproduces that with the cluster on four cores.
