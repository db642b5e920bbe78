.PHONY: test-erasure
test-erasure: ## Encode 1 GiB on 18 real servers in racks and in zones, and lose shards (6 minutes, 5 GB in TMPDIR)
	go test -count=1 -timeout=30m -v ./test/erasure -args -full-size

.PHONY: test-erasure-scale
test-erasure-scale: ## Plan the encoding of 270,000 of 300,000 volumes, and compare the metadata's memory and reports (3 GiB)
	go test -count=1 -timeout=0 -v -run EncodedSite ./internal/meta/scheduler -args -full-site
