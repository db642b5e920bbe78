package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

const (
	basePort     = 10000
	startTimeout = 2 * time.Minute
)

// node is an entry of the cluster.json that "smalti dev" writes.
type node struct {
	Role        string   `json:"role"`
	HTTPAddress string   `json:"http_address"`
	PID         int      `json:"pid"`
	Command     []string `json:"command"`
}

type clusterKind struct {
	isSeaweedFS       bool
	volumeServerCount int
	hasFaults, isCold bool
	hasTinyVolumes    bool
}

// cluster is a running system of either kind.
type cluster struct {
	kind      clusterKind
	directory string
	// addresses lists the metadata nodes, with the target of the faults first.
	addresses  []string
	faultyNode node
	serverIDs  []int // Process ids.
	children   []*exec.Cmd
}

func (c *cluster) startProcess(environment []string, arguments ...string) (int, error) {
	log, err := os.Create(filepath.Join(c.directory, fmt.Sprintf("%d.log", len(c.children))))
	if err != nil {
		return 0, err
	}
	defer log.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), environment...), log, log
	if err := command.Start(); err != nil {
		return 0, err
	}
	c.children = append(c.children, command)
	c.serverIDs = append(c.serverIDs, command.Process.Pid)
	return command.Process.Pid, nil
}

func (c *cluster) restartFaultyNode() (err error) {
	c.faultyNode.PID, err = c.startProcess(nil, c.faultyNode.Command...)
	return err
}

// stop waits until the disk is idle, so that one run does not slow the next.
func (c *cluster) stop() error {
	for _, id := range c.serverIDs {
		_ = syscall.Kill(id, syscall.SIGKILL) // A fault may have ended it.
	}
	for _, child := range c.children {
		_ = child.Wait() // Reports the signal.
	}
	time.Sleep(200 * time.Millisecond) // Lets the children of "smalti dev" exit.
	defer syscall.Sync()
	return os.RemoveAll(c.directory)
}

func waitUntil(ctx context.Context, check func() error) error {
	deadline := time.Now().Add(startTimeout)
	for {
		err := check()
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (c *cluster) startSmalti(ctx context.Context, binary string, volumeServerCount int) error {
	var environment []string
	if c.kind.isCold {
		environment = []string{"SMALTI_READ_CACHE_SIZE=0"}
	}
	arguments := []string{
		binary, "dev", "--distinct-addresses", "--dir", c.directory,
		"--base-port", strconv.Itoa(basePort), "--volume-servers", strconv.Itoa(volumeServerCount),
	}
	if c.kind.hasTinyVolumes {
		arguments = append(arguments, "--volume-size", "1MiB")
	}
	_, err := c.startProcess(environment, arguments...)
	if err != nil {
		return err
	}
	var description struct{ Nodes []node }
	err = waitUntil(ctx, func() error {
		text, err := os.ReadFile(filepath.Join(c.directory, "cluster.json"))
		if err != nil {
			return err
		}
		return json.Unmarshal(text, &description)
	})
	if err != nil {
		return err
	}
	c.faultyNode = description.Nodes[0]
	for _, n := range description.Nodes {
		c.serverIDs = append(c.serverIDs, n.PID)
		if n.Role == "metadata" {
			c.addresses = append(c.addresses, n.HTTPAddress)
		}
	}
	return nil
}
