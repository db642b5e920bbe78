package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParsePublicAddress(t *testing.T) {
	for address, expected := range map[string]string{
		"media.example": "media.example:9400", "http://media.example": "media.example", " HTTPS://Media.example/ ": "https://media.example",
		"https://media.example:8443/Files/": "https://media.example:8443/Files",
		"ftp://media.example":               "", "https://": "", "https://media.example?a": "",
	} {
		actual, err := ParsePublicAddress(address, DefaultVolumePort, "http")
		require.Equal(t, expected, actual)
		require.Equal(t, expected == "", err != nil, address)
	}
}
