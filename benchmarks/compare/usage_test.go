package main

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUsageOfAnEndedServerIsAnError(t *testing.T) {
	target := cluster{serverIDs: []int{os.Getpid()}}
	_, err := target.getUsage()
	require.NoError(t, err)

	ended := exec.Command("/bin/sh", "-c", "exit")
	require.NoError(t, ended.Run())
	target.serverIDs = append(target.serverIDs, ended.Process.Pid)
	_, err = target.getUsage()
	require.ErrorContains(t, err, "server process")
}
