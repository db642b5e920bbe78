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
	go test ./internal/wal -run '^$$' -fuzz FuzzOpen -fuzztime $(FUZZ_TIME)
	go test ./internal/replog/snapshot -run '^$$' -fuzz FuzzDecode -fuzztime $(FUZZ_TIME)
	go test ./internal/replog -run '^$$' -fuzz FuzzReceive -fuzztime $(FUZZ_TIME)
