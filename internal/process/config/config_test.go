package config

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

type testFlags struct {
	File       File `name:"config"`
	ClusterID  string
	VolumeSize Size `default:"1MiB"`
	Timeout    time.Duration
	Count      int
	DataDir    []string `type:"path"`
}

func writeConfig(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func parseFlags(arguments ...string) (testFlags, error) {
	var flags testFlags
	_, err := kong.Must(&flags, kong.DefaultEnvars("TEST")).Parse(arguments)
	return flags, err
}

func TestFileAsUsersWriteIt(t *testing.T) {
	path := writeConfig(t, "\uFEFF# comment\r\nCluster_ID = 'a'\r\nvolume-size = 1024\r\ntimeout = '2m'\r\ncount = '3'\r\ndata-dir = ['/a,b', 'c']\r\n")
	t.Setenv("TEST_CONFIG", path)
	flags, err := parseFlags()
	require.NoError(t, err)
	require.Equal(t, testFlags{
		File: File(path), ClusterID: "a", VolumeSize: 1024, Timeout: 2 * time.Minute, Count: 3,
		DataDir: []string{"/a,b", filepath.Join(filepath.Dir(path), "c")},
	}, flags)
}

func TestEachPathInTextListIsRelativeToFile(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "a,b")
	require.NoError(t, os.Mkdir(directory, 0o700))
	path := filepath.Join(directory, "node.toml")
	require.NoError(t, os.WriteFile(path, []byte("data-dir = 'disk1, disk2'"), 0o600))
	flags, err := parseFlags("--config", path)
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Join(directory, "disk1"), filepath.Join(directory, "disk2")}, flags.DataDir)
}

func TestCommandLineOverridesEnvironmentOverridesFile(t *testing.T) {
	t.Setenv("TEST_COUNT", "2")
	t.Setenv("TEST_CLUSTER_ID", "environment")
	flags, err := parseFlags("--config", writeConfig(t, "cluster-id = 'file'\ncount = 1\ntimeout = '1s'"), "--count", "3")
	require.NoError(t, err)
	require.Equal(t, []any{3, "environment", time.Second}, []any{flags.Count, flags.ClusterID, flags.Timeout})
}

func TestFileInEnvironmentIsIgnoredByOtherCommands(t *testing.T) {
	t.Setenv("TEST_CONFIG", writeConfig(t, "count = 1"))
	var commands struct {
		Node    testFlags `cmd:""`
		Version struct{}  `cmd:""`
	}
	_, err := kong.Must(&commands, kong.DefaultEnvars("TEST")).Parse([]string{"version"})
	require.NoError(t, err)
}

func TestFileErrorsNameTheCause(t *testing.T) {
	for content, expected := range map[string]string{
		"volume-sise = 1":                    `unknown key "volume-sise"`,
		"[node]\ncount = 1":                  `unknown key "node"`,
		"count = 1\ncluster-id = a":          "line 2",
		"cluster-id = 'a'\ncluster_id = 'b'": "set twice",
		"count = [1, 2]":                     "expected one value",
		"timeout = 10":                       "--timeout",
		"volume-size = '1,5GiB'":             `invalid size "1,5GiB"`,
		"volume-size = -1":                   `invalid size "-1"`,
	} {
		_, err := parseFlags("--config", writeConfig(t, content))
		require.ErrorContains(t, err, expected)
	}
}

func TestSize(t *testing.T) {
	for text, expected := range map[string]Size{"0": 0, "1000": 1000, "64MiB": 64 << 20, " 1.5 gib": 3 << 29, "2GB": 2e9} {
		var size, reparsed Size
		require.NoError(t, size.UnmarshalText([]byte(text)))
		require.Equal(t, expected, size)
		require.NoError(t, reparsed.UnmarshalText([]byte(size.String())))
		require.Equal(t, expected, reparsed)
	}
}

func TestParseAddress(t *testing.T) {
	for text, expected := range map[string]string{
		"M1": "m1:9333", " http://m1:80/": "m1:80", "::1": "[::1]:9333", "[::1]:7": "[::1]:7", "10.0.0.1": "10.0.0.1:9333",
	} {
		address, err := ParseAddress(text, DefaultMetadataPort)
		require.NoError(t, err)
		require.Equal(t, expected, address)
	}
	for _, text := range []string{"", ":9333", "m1:0", "m1:70000", "m1:x", "m1/path", "m1 m2"} {
		_, err := ParseAddress(text, DefaultMetadataPort)
		require.ErrorContains(t, err, "invalid address")
	}
	_, err := ParseAddresses([]string{"m1", "m1:9333"}, DefaultMetadataPort)
	require.ErrorContains(t, err, "listed twice")
}
