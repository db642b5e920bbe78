.PHONY: test-token-examples
test-token-examples: ## Sign read tokens with the documented examples (needs python3 and node)
	go test ./test/collections -count 1 -run TestDocumentedSigners -examples
