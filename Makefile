.PHONY: generate
generate: ## Regenerate the protobuf codecs
	go tool -modfile=tools/buf.mod buf generate --template tools/buf.gen.yaml

-include make/*.mk
