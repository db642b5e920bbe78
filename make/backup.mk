.PHONY: test-backup
test-backup: ## Lose and restore a cluster with a directory, MinIO and a second cluster as its backup (needs minio)
	go test -count=1 -v -tags programs -run TestStore ./test/backup

.PHONY: fuzz-backup
fuzz-backup: ## Fuzz the parsers of a backup, for FUZZ_TIME each
	for target in FuzzObject FuzzVolume; do go test ./internal/backup/repository -run '^$$' -fuzz $$target -fuzztime $(FUZZ_TIME) -fuzzminimizetime 1s || exit; done

.PHONY: bench-backup
bench-backup: ## Time backups and restores of photos and thumbnails, and uploads during a backup (needs minio, rclone and 30 GB in TMPDIR)
	go test -count=1 -v -timeout 30m -tags programs -run TestSpeed ./test/backup

.PHONY: bench-backup-scale
bench-backup-scale: ## Time a backup with nothing new of 300,000 volumes with 4 billion files (32 GiB)
	go test -count=1 -timeout=30m -v ./test/metadatascale -args -test.run TestBackupWithNothingNew -backup -check-time-limits -servers 600 -volumes 300000
