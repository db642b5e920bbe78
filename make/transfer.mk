.PHONY: test-transfer
test-transfer: ## Run test/transfer with a 5 GiB file (Linux, 16 GiB of disk)
	SMALTI_TEST_FULL=1 go test -count=1 -timeout=30m -v ./test/transfer
