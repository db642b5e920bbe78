.PHONY: test-transfer
test-transfer: ## Run test/transfer with 5 GiB files (Linux, 22 GiB of disk)
	SMALTI_TEST_FULL=1 go test -count=1 -timeout=30m -v ./test/transfer
