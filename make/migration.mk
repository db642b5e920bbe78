MIGRATION_TEST = SMALTI_TEST_PRIVILEGED=1 go test -count=1 -timeout=60m -v -tags programs ./test/migration

.PHONY: test-migration
test-migration: ## Run the migration guide under load (Linux, root, weed, curl, jq); SMALTI_TEST_FULL_SIZE=1 moves a million files
	$(MIGRATION_TEST) -run TestGuide

.PHONY: measure-import
measure-import: ## Measure the import on capped disks, and its memory for each file (Linux, root, mkfs.xfs, cgroup v1, 8 GB in TMPDIR)
	$(MIGRATION_TEST) -run 'TestBandwidth|TestKillLoses|TestMemory'

.PHONY: fuzz-import
fuzz-import: ## Fuzz the reader of SeaweedFS's volume files, for FUZZ_TIME
	go test ./internal/seaweed/format -run '^$$' -fuzz FuzzReplica -fuzztime $(FUZZ_TIME) -fuzzminimizetime 1s
	go test ./internal/seaweed/format -run '^$$' -fuzz FuzzEncodedVolume -fuzztime $(FUZZ_TIME) -fuzzminimizetime 1s
