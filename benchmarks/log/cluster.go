package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// client writes to the nodes of a cluster.
type client interface {
	// put stores version under key, through node. Versions of a key increase. If the system
	// reports the version that was replaced, previous is that, and otherwise unknownVersion.
	put(ctx context.Context, node int, key, version uint64) (previous uint64, err error)
	// get returns the version of key with a linearizable read at node.
	get(ctx context.Context, node int, key uint64) (uint64, error)
}

const unknownVersion = ^uint64(0)

// cluster is five processes on loopback.
type cluster struct {
	client
	directory  string
	commands   [nodeCount][]string
	processes  [nodeCount]*exec.Cmd
	findLeader func(context.Context) (int, error)
	// retryTimeout is how long a client that measures gaps waits before it repeats a put.
	retryTimeout time.Duration
	closeClient  func()
}

// reserveAddresses returns free loopback addresses.
func reserveAddresses(count int) ([]string, error) {
	var addresses []string
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

func (c *cluster) start(ctx context.Context) error {
	for node := range nodeCount {
		if err := c.launchNode(node); err != nil {
			return err
		}
	}
	return c.waitUntilServing(ctx)
}

func (c *cluster) launchNode(node int) error {
	log, err := os.OpenFile(filepath.Join(c.directory, fmt.Sprint(node, ".log")), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	process := exec.Command(c.commands[node][0], c.commands[node][1:]...)
	process.Stderr, process.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := process.Start(); err != nil {
		return err
	}
	c.processes[node] = process
	return nil
}

// waitUntilServing waits until each node commits a put of a key that no measurement uses.
func (c *cluster) waitUntilServing(ctx context.Context) error {
	deadline := time.Now().Add(30 * time.Second)
	for node := 0; node < nodeCount; {
		putCtx, cancel := context.WithTimeout(ctx, time.Second)
		_, err := c.put(putCtx, node, keyCount, 1)
		cancel()
		if err == nil {
			node++
			continue
		}
		time.Sleep(10 * time.Millisecond)
		if ctx.Err() != nil || time.Now().After(deadline) {
			log, _ := os.ReadFile(filepath.Join(c.directory, fmt.Sprint(node, ".log")))
			return fmt.Errorf("node %d does not commit: %w\n%s", node, err, strings.TrimSpace(string(log)))
		}
	}
	return nil
}

func (c *cluster) killNode(node int) error {
	process := c.processes[node]
	if process == nil {
		return nil
	}
	c.processes[node] = nil
	err := process.Process.Kill()
	if _ = process.Wait(); process.ProcessState.Exited() {
		return fmt.Errorf("node %d had exited with status %d", node, process.ProcessState.ExitCode())
	}
	return err
}

func (c *cluster) stop() (err error) {
	if c.closeClient != nil {
		c.closeClient()
	}
	for node := range nodeCount {
		err = errors.Join(err, c.killNode(node))
	}
	return errors.Join(err, os.RemoveAll(c.directory))
}

// measureCPUSeconds returns the user and system time of all nodes so far.
func (c *cluster) measureCPUSeconds() (seconds float64, err error) {
	for _, process := range c.processes {
		proc, err := procfs.NewProc(process.Process.Pid)
		if err != nil {
			return 0, err
		}
		stat, err := proc.Stat()
		if err != nil {
			return 0, err
		}
		seconds += stat.CPUTime()
	}
	return seconds, nil
}
