.PHONY: test-token-examples
test-token-examples: ## Sign read tokens with the documented examples (needs python3 and node)
	go test ./test/collections -count 1 -run TestDocumentedSigners -examples

.PHONY: test-collections-encoded
test-collections-encoded: ## Check privacy and expiry in encoded volumes, also after a rebuild (2 minutes)
	go test ./test/collections -count 1 -v -run TestEncodedFiles -encoded

.PHONY: bench-collections
bench-collections: ## Compare 20 busy collections and private reads with the default collection, in three alternating runs (3 minutes)
	go test ./test/collections -count 1 -timeout 20m -run '^$$' -bench BenchmarkCollections -benchtime 5s
