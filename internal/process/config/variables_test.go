package config

import (
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

func TestVariableKeepsTheDigitsOfItsFlag(t *testing.T) {
	var commands struct {
		Gateway struct {
			Listen string `name:"s3-listen"`
			Secret string `env:"-"`
		} `cmd:""`
	}
	t.Setenv("TEST_S3_LISTEN", ":8333")
	t.Setenv("TEST_SECRET", "ignored")
	_, err := kong.Must(&commands, NameVariables("TEST"), kong.DefaultEnvars("TEST")).Parse([]string{"gateway"})
	require.NoError(t, err)
	require.Equal(t, ":8333", commands.Gateway.Listen)
	require.Empty(t, commands.Gateway.Secret)
}
