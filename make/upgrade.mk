# The commits of the earlier releases. A clone may lack their tags.
RELEASE_COMMIT_0.1.0 = a0913eb
RELEASE_COMMIT_0.2.0 = 8eb666f
RELEASE_COMMIT_0.3.0 = 2f02243
RELEASE_COMMIT_0.4.0 = 4c38ef50

bin/releases/%/smalti: test/upgrade/testdata/load/main.go
	rm -rf $(@D)
	mkdir -p $(@D)
	source=$$(mktemp -d) && git archive $(RELEASE_COMMIT_$*) | tar -x -C "$$source" && \
		cp -r test/upgrade/testdata/load "$$source/cmd/" && \
		go build -C "$$source" -trimpath -o "$(CURDIR)/$(@D)/" ./cmd/load ./cmd/smalti && rm -r "$$source"

.PHONY: test-upgrade
test-upgrade: bin/releases/0.1.0/smalti bin/releases/0.2.0/smalti bin/releases/0.3.0/smalti bin/releases/0.4.0/smalti ## Upgrade a cluster of each earlier release, and roll it back (needs git)
	SMALTI_TEST_RELEASES="$(CURDIR)/bin/releases" go test -count=1 -timeout=20m -v -run 'TestRollingUpgrade|TestRollback|TestEarlyRelease|TestRestoreWith|ReturnedToRelease030|Release040' ./test/upgrade ./test/imports
	go test -count=1 ./test/fencing -run TestMigrationOutlastsAPowerLossAtEachSync -migration-sync-stride=1

.PHONY: release-archive
release-archive: ## Store a cluster with every format of the working tree as this release's archive in test/upgrade/testdata
	go test -count=1 ./test/upgrade -run TestWriteArchive -archive testdata/$(VERSION).tar.gz
