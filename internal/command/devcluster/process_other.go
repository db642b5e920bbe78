//go:build !linux

package devcluster

import "os/exec"

func startCommand(command *exec.Cmd) error { return command.Start() }
