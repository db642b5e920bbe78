package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyFlagValueIsRefusedIfItWouldChangePrivacyExpiryOrScope(t *testing.T) {
	const restore = "restore --encryption-key-file key backup "
	for _, commandLine := range []string{
		"put file --collection", "put file --ttl", "ls --except", "ls --candidates", "ls --collection", "import directory --live-ids",
		restore + "--exclude", restore + "--ids", restore + "--collection", restore + "--bucket", restore + "--prefix", restore + "--deleted-since",
		"admin collection set name --ttl", "admin collection set name --quota", "admin token create name --valid-for",
		"admin maintenance start --rack", "admin maintenance start --zone", "admin drain server --disk",
		"admin access-key create --secret-file",
	} {
		arguments := strings.Fields(commandLine)
		for _, value := range []string{"", " "} {
			_, err := parseArguments(newParser(t.Context()), append(arguments, value))
			require.ErrorContains(t, err, arguments[len(arguments)-1], commandLine)
			require.NotContains(t, err.Error(), "unknown flag")
		}
	}
	for _, arguments := range [][]string{{"put", "file", "--collection", "default"}, {"put", "file", "--name=", "--content-type", ""}} {
		_, err := parseArguments(newParser(t.Context()), arguments)
		require.NoError(t, err)
	}
}
