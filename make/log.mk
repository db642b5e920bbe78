.PHONY: compare-log
compare-log: ## Measure the log alone beside etcd (about 6 minutes; needs etcd)
	go build -C benchmarks/log -o ../../bin/log .
	bin/log throughput
	bin/log kill

.PHONY: test-log-faults
test-log-faults: ## Check commit delays of the log alone under crashes, pauses and slow disks (2 minutes)
	go build -C benchmarks/log -o ../../bin/log .
	bin/log faults

FUZZ_TIME ?= 10m

.PHONY: fuzz-log
fuzz-log: ## Fuzz the parsers of the write-ahead log, snapshots and their transfer, for FUZZ_TIME each
	go test ./internal/log/wal -run '^$$' -fuzz FuzzOpen -fuzztime $(FUZZ_TIME)
	go test ./internal/log/replog/snapshot -run '^$$' -fuzz FuzzDecode -fuzztime $(FUZZ_TIME)
	go test ./internal/log/replog -run '^$$' -fuzz FuzzReceive -fuzztime $(FUZZ_TIME)

.PHONY: test-log-recovery
test-log-recovery: ## Run test/logrecovery with partitions and the limits of one second (Linux, root, nft)
	SMALTI_TEST_FULL=1 SMALTI_TEST_PRIVILEGED=1 go test -count=1 ./test/logrecovery
