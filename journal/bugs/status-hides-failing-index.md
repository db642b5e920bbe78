# Two runbooks left a failing index and a healthy status

- **Found by** a model tester of upgrades.
- **Symptom.** A replaced metadata node reported a healthy cluster with all index nodes stopped. After a new authority, every S3 request failed, and the status was healthy.
- **Cause.** `smalti init` without `--index` wrote no index addresses for the new node. The procedure for a new authority did not keep `index.key`, and the status compared the nodes' keys only with each other.
- **Fix.** `init` takes the addresses from the existing config files, and a node without them asks its peers. The procedure keeps the key, and an index node's status names access keys that it cannot decrypt.
- **Failed attempts.** None.
- **Tests.** `TestNewMetadataNodeGetsTheExistingIndexNodes`, `TestStatusFailsWithAWrongSecretKeyAndAtANodeWithoutIndexAddresses`.
- **Cost.** Each status decrypts every access key at each index node. Not measured.
