.PHONY: test-privileged
test-privileged: ## Run test/ with partitions and disk faults (Linux, root, nft, ip, mkfs.ext4, mkfs.xfs)
	SMALTI_TEST_PRIVILEGED=1 go test -count=1 -timeout=30m -skip '^TestDiskFault' ./test/...

# The nodes' disks are images in TMPDIR; a tmpfs keeps other work off their fsyncs.
# The default loads need 32 cores.
FAULT_FLAGS ?= -duration=60m -fault-duration=10s -rate=1000 -bulk-rate=40000 -volume-size=16MiB -live-bytes=500000000
OVERLAP_FLAGS ?= -duration=60m -fault-duration=10s -rate=1000 -bulk-rate=8000 -media-rate=20 -volume-size=64MiB -live-bytes=300000000

define run-fault-test
	test/cluster/build-adjustable-clock.sh bin/test/smalti-adjustable-clock
	SMALTI_TEST_PRIVILEGED=1 SMALTI_TEST_BINARY=$(CURDIR)/bin/test/smalti-adjustable-clock \
		go test ./test/faults -count=1 -timeout=0 -v -seed=0 -check-delays -check-reclaim $(1)
endef

.PHONY: test-faults
test-faults: ## Check every promise for an hour of random faults at the peak rate (as test-privileged; set FAULT_FLAGS)
	$(call run-fault-test,-run=TestRandomFaults $(FAULT_FLAGS))

.PHONY: test-faults-overlapping
test-faults-overlapping: ## The same over HTTPS, with gateways, media, racks and disk faults (as test-privileged; set OVERLAP_FLAGS)
	$(call run-fault-test,-run=TestOverlappingFaults $(OVERLAP_FLAGS))

.PHONY: test-faults-short
test-faults-short: ## Run both fault checks for a minute each (as test-privileged)
	go test ./test/acceptance -count=1 -check-delays
	$(MAKE) test-faults FAULT_FLAGS='-duration=1m -fault-duration=3s'
	$(MAKE) test-faults-overlapping OVERLAP_FLAGS='-duration=1m -fault-duration=3s -volume-size=64MiB'
