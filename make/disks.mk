.PHONY: test-disks
test-disks: ## Fail, hang, slow and remove one or all of a server's 12 disks (Linux, root, mkfs.ext4, mkfs.xfs, cgroup v1)
	SMALTI_TEST_PRIVILEGED=1 go test -count=1 -timeout=90m -parallel=8 -v -run '^TestDiskFault' ./test/lifecycle

.PHONY: test-errnos
test-errnos: ## Inject each of the 133 errnos, and a hang, at every file system call of the storage engine and the shard store
	SMALTI_TEST_FULL_SIZE=1 go test -count=1 -timeout=30m -run EveryErrno ./internal/disk/storage ./internal/disk/shardstore
