.PHONY: test-erasure
test-erasure: ## Encode 1 GiB on 18 real servers in racks and in zones, and lose shards (15 minutes, 5 GB in TMPDIR)
	go test -count=1 -timeout=30m -v ./test/erasure -args -full-size

.PHONY: test-erasure-scale
test-erasure-scale: ## Plan the encoding of 270,000 of 300,000 volumes, and compare the metadata's memory and reports (3 GiB)
	go test -count=1 -timeout=0 -v -run EncodedSite ./internal/meta/scheduler -args -full-site

WEED ?= weed

.PHONY: compare-erasure
compare-erasure: ## Time the unthrottled encoding of 1 GiB and the rebuild of a shard, beside SeaweedFS and plain files (5 minutes, 6 GB in TMPDIR; needs WEED)
	go build -o bin/ ./cmd/smalti
	go test -c -o bin/erasure.test ./test/erasure
	SMALTI_TEST_BINARY=bin/smalti unshare --map-root-user --net sh -c 'ip link set lo up && exec bin/erasure.test "$$@"' erasure.test \
		-test.v -test.run UnthrottledRates -full-size -weed $(WEED) $(ARGS)

.PHONY: compare-erasure-storms
compare-erasure-storms: ## Time the reconnect storms of 600 simulated servers with 300,000 volumes, without and with stripes (32 cores, 32 GiB)
	for stripes in false true; do \
		go test -count=1 -timeout=60m -v -run TestMetadataAtScale ./test/metadatascale -args -stripes=$$stripes -servers 600 -volumes 300000 -assign-rate 40000 \
			-storms 6 -storm-variants digest,restart $(ARGS) || exit; \
	done
