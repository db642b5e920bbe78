package auth

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyFileIsReadWholeOrRefused(t *testing.T) {
	path, text := filepath.Join(t.TempDir(), "token.key"), EncodeKeys([]*Key{GenerateKey(), GenerateKey()})
	readText := func(text []byte) ([]*Key, error) {
		require.NoError(t, os.WriteFile(path, text, 0o600))
		return ReadKeys(path)
	}
	for length := len(text)/2 + 1; length < len(text)-1; length++ {
		_, err := readText(text[:length])
		require.ErrorContains(t, err, "truncated or damaged", "length %d", length)
	}
	keys, err := readText(append([]byte("\uFEFF"), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))...))
	require.NoError(t, err)
	require.Len(t, keys, 2)
}

func TestKeyFileWithADamagedBeginLineIsRefused(t *testing.T) {
	path, text := filepath.Join(t.TempDir(), "token.key"), EncodeKeys([]*Key{GenerateKey(), GenerateKey()})
	for _, blockOffset := range []int{0, len(text) / 2} {
		for index := range bytes.IndexByte(text, '\n') + 1 {
			damaged := bytes.Clone(text)
			damaged[blockOffset+index] = '#'
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			_, err := ReadKeys(path)
			require.ErrorContains(t, err, "truncated or damaged", "offset %d", blockOffset+index)
		}
	}
}
