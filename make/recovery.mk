.PHONY: test-recovery-scale
test-recovery-scale: ## Time "smalti admin recover" for 300,000 volumes on 600 simulated servers (16 GiB)
	SMALTI_TEST_FULL=1 go test -count=1 -timeout=30m -v -run TestRecoveryAtFullSize ./test/disaster
