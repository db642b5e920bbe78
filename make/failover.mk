.PHONY: test-failover
test-failover: ## Run test/failover at full size, with up to 600 volume servers (Linux, root, nft, 16 GiB)
	SMALTI_TEST_FULL=1 SMALTI_TEST_PRIVILEGED=1 go test -count=1 -timeout=60m ./test/failover
