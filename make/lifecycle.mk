.PHONY: test-lifecycle
test-lifecycle: ## Run the repair, move and compaction tests at full size, with power losses (Linux, root, mkfs.ext4)
	SMALTI_TEST_FULL_SIZE=1 SMALTI_TEST_PRIVILEGED=1 go test -count=1 -timeout=60m -v -skip '^TestDiskFault' ./test/lifecycle

.PHONY: test-mounts
test-mounts: ## Run the regression tests that mount small disks (Linux, root, mkfs.ext4)
	SMALTI_TEST_PRIVILEGED=1 go test -count=1 -v -run 'TestCapacityFollows' ./test/lifecycle
