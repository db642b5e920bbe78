package main

import (
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/volume/maintenance"
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
)

// A flag's default is text in a tag, and overrides the default that the package's tests measure.
func TestVolumeFlagsHaveTheDefaultsOfTheirPackages(t *testing.T) {
	var command volumeCommand
	_, err := kong.Must(&command).Parse([]string{"--cluster-id=test", "--address=v1", "--metadata=m1", "--data-dir=/disk"})
	require.NoError(t, err)
	require.EqualValues(t, maintenance.DefaultRepairRate, command.RepairRate)
	require.EqualValues(t, maintenance.DefaultCompactionRate, command.CompactionRate)
	require.EqualValues(t, maintenance.DefaultScrubRate, command.ScrubRate)
	require.EqualValues(t, volumeserver.DefaultMaxFileSize, command.MaxFileSize)
}

func TestVolumeFlagsRefuseValuesThatWouldBeIgnored(t *testing.T) {
	for _, argument := range []string{"--scrub-rate=0", "--memory-limit=0"} {
		var command volumeCommand
		_, err := kong.Must(&command).Parse([]string{"--cluster-id=test", "--address=v1", "--metadata=m1", "--data-dir=/disk", argument})
		require.NoError(t, err)
		_, err = command.newServerConfig()
		name, _, _ := strings.Cut(argument, "=")
		require.ErrorContains(t, err, name)
	}
}
