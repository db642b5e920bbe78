# The commit of release 0.1.0. A clone may lack the tag.
PREVIOUS_COMMIT = a0913eb

bin/previous/smalti: test/upgrade/testdata/load/main.go
	rm -rf bin/previous
	mkdir -p bin/previous
	source=$$(mktemp -d) && git archive $(PREVIOUS_COMMIT) | tar -x -C "$$source" && \
		cp -r test/upgrade/testdata/load "$$source/cmd/" && \
		go build -C "$$source" -trimpath -o "$(CURDIR)/bin/previous/" ./cmd/load ./cmd/smalti && rm -r "$$source"

.PHONY: test-upgrade
test-upgrade: bin/previous/smalti ## Upgrade a cluster of the previous release under load, and roll it back (needs git)
	SMALTI_TEST_PREVIOUS="$(CURDIR)/bin/previous" go test -count=1 -timeout=20m -v -run TestRollingUpgrade ./test/upgrade
