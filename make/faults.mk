.PHONY: test-privileged
test-privileged: ## Run test/ with partitions and disk faults (Linux, root, nft, ip, mkfs.ext4)
	SMALTI_TEST_PRIVILEGED=1 go test -count=1 -timeout=30m ./test/...

# The nodes' disks are images in TMPDIR; a tmpfs keeps other work off their fsyncs.
# The default load needs 32 cores.
FAULT_FLAGS ?= -duration=60m -fault-duration=10s -rate=1000 -bulk-rate=40000 -volume-size=16MiB -live-bytes=500000000

.PHONY: test-faults
test-faults: ## Check every promise for an hour of random faults (as test-privileged; set FAULT_FLAGS)
	test/cluster/build-adjustable-clock.sh bin/test/smalti-adjustable-clock
	SMALTI_TEST_PRIVILEGED=1 SMALTI_TEST_BINARY=$(CURDIR)/bin/test/smalti-adjustable-clock \
		go test ./test/faults -count=1 -timeout=0 -v -run=TestRandomFaults -seed=0 -check-delays -check-reclaim $(FAULT_FLAGS)

.PHONY: test-faults-short
test-faults-short: ## Check every promise for a minute of random faults (as test-privileged)
	go test ./test/acceptance -count=1 -check-delays
	$(MAKE) test-faults FAULT_FLAGS='-duration=1m -fault-duration=3s'
