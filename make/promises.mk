# The run lasts until each kind of fault has occurred, if that is later than -duration. The audits then take about three minutes.
PROMISE_FLAGS ?= -duration=5m -seed=0

.PHONY: test-promises
test-promises: ## Check the native API, S3, tus, collections and tokens on encoded volumes in three zones, through faults of every role (as test-privileged; set PROMISE_FLAGS)
	SMALTI_TEST_PRIVILEGED=1 go test ./test/faults -count=1 -timeout=0 -v -run=TestPromises -promises \
		-rate=100 -volume-size=16MiB -fault-duration=4s -repair-grace-period=10s $(PROMISE_FLAGS)

.PHONY: test-promises-outage-reads
test-promises-outage-reads: ## Run test-promises with outage-reads on
	$(MAKE) test-promises PROMISE_FLAGS='$(PROMISE_FLAGS) -outage-reads'

.PHONY: test-promises-planted
test-promises-planted: ## Require that the load and the check of test-promises find four bugs that are planted in the binary
	go test ./test/features -count=1 -v -run=TestPlantedBugs -planted-bugs
