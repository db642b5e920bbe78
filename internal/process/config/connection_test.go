package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokenFileIsDecodedOrRefusedWithoutItsContent(t *testing.T) {
	resolveToken := func(content string) (string, error) {
		connection := Connection{Metadata: []string{"127.0.0.1"}, TokenFile: filepath.Join(t.TempDir(), "token")}
		require.NoError(t, os.WriteFile(connection.TokenFile, []byte(content), 0o600))
		_, token, _, err := connection.Resolve()
		return token, err
	}
	for _, content := range []string{"xyz\n", "\uFEFFxyz\r\n", "\xff\xfex\x00y\x00z\x00\r\x00\n\x00", "\xfe\xff\x00x\x00y\x00z"} {
		token, err := resolveToken(content)
		require.NoError(t, err)
		require.Equal(t, "xyz", token)
	}
	for _, content := range []string{"x\x00y\x00z\x00", "xyz\nxyz\n"} {
		_, err := resolveToken(content)
		require.ErrorContains(t, err, "control character")
		require.NotContains(t, err.Error(), "xyz")
	}
}
