package cli

import (
	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/process/config"
)

// NewClientConfig returns the Go client's form of the connection flags.
func NewClientConfig(flags *config.Connection) (client.Config, error) {
	addresses, token, tlsConfig, err := flags.Resolve()
	return client.Config{Addresses: addresses, Token: token, TLS: tlsConfig, LocalAddress: flags.LocalAddress}, MarkUsageError(err)
}

func openClient(flags *config.Connection) (*client.Client, error) {
	clientConfig, err := NewClientConfig(flags)
	if err != nil {
		return nil, err
	}
	return client.New(clientConfig)
}
