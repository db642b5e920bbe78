# The importer misread the shards of current SeaweedFS releases

- **Found by:** a model tester of upgrades and imports.
- **Symptom:** 97 of 100 intact files of an erasure-coded volume were refused, and got 404 after `--switch`.
- **Cause:** Those releases make each shard one contiguous block, and record that as `blockSize` in the `.vif` file. The reader knew only rows of 1 GiB and 1 MiB.
- **Fix:** The reader takes the layout from the `.vif` file, as `ec_context.go` and `ec_locate.go` of SeaweedFS do, and refuses shards of another size.
- **Test:** `TestShardsWithABlockSizeAreContiguous` in `internal/seaweed/format`.
- **Cost:** None.
