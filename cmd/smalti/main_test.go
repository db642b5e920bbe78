package main

import (
	"os"
	"path/filepath"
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

func TestOperatorCommandRefusesDifferentValuesOfASingleValuedFlag(t *testing.T) {
	const restore = "restore --encryption-key-file key backup "
	for commandLine, flag := range map[string]string{
		"admin ok-to-stop --server a --server b":                   "--server",
		"admin ok-to-stop --server=a --server=b --server=a --json": "--server",
		"admin --token secret-a ok-to-stop --token secret-b":       "--token",
		"admin maintenance start --rack a --for 1h --for 2h":       "--for",
		"admin recover --yes=false --yes":                          "--yes",
		"ls --collection a --collection b":                         "--collection",
		"put --collection a --collection b -- file other":          "--collection",
		"get id -oa --output b":                                    "--output",
		restore + "--exclude a --exclude b":                        "--exclude",
	} {
		_, err := parseArguments(newParser(t.Context()), strings.Fields(commandLine))
		require.ErrorContains(t, err, flag+" takes one value", commandLine)
		require.NotContains(t, err.Error(), "secret")
	}
	for _, commandLine := range []string{
		"admin --json ok-to-stop --server a --server=a --json", "admin maintenance start --rack a --for 1h --for 60m",
		"ls --except a --except b --metadata a --metadata b", "get id -o a --output a", "dev --gateways 1 --gateways 2",
	} {
		_, err := parseArguments(newParser(t.Context()), strings.Fields(commandLine))
		require.NoError(t, err, commandLine)
	}
}

func TestFlagOverridesTheFileAndTheEnvironment(t *testing.T) {
	path := filepath.Join(t.TempDir(), "smalti.toml")
	require.NoError(t, os.WriteFile(path, []byte(`token = "file"`), 0o600))
	for _, variable := range []string{"", "variable"} {
		t.Setenv("SMALTI_TOKEN", variable)
		command, err := parseArguments(newParser(t.Context()), []string{"status", "--config", path, "--token", "flag", "--token", "flag"})
		require.NoError(t, err)
		require.Equal(t, "flag", command.Model.Target.Interface().(commands).Status.Token)
	}
}
