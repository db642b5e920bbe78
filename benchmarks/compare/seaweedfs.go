package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const (
	masterCount = 5
	grpcOffset  = 1000
)

// startSeaweedFS uses the fastest settings that we know: less garbage collection,
// four threads for a volume server, volumes created in advance, and the Raft
// implementation with the shorter failover.
func (c *cluster) startSeaweedFS(ctx context.Context, binary string, volumeServerCount int) error {
	var peers []string
	for index := range masterCount {
		c.addresses = append(c.addresses, fmt.Sprintf("127.0.0.1:%d", basePort+index))
		peers = append(peers, fmt.Sprintf("%s.%d", c.addresses[index], basePort+index+grpcOffset))
	}
	for index := range masterCount + volumeServerCount {
		directory := filepath.Join(c.directory, fmt.Sprint(index))
		if err := os.Mkdir(directory, 0o755); err != nil {
			return err
		}
		environment := []string{"GOGC=400"}
		arguments := []string{
			"master", "-mdir=" + directory, "-peers=" + strings.Join(peers, ","), "-raftHashicorp",
			"-defaultReplication=002", "-volumeSizeLimitMB=8192", "-telemetry=false",
		}
		if index >= masterCount {
			environment = append(environment, "GOMAXPROCS=4")
			arguments = []string{
				"volume", "-dir=" + directory, "-master=" + strings.Join(peers, ","), "-max=64", "-fileSizeLimitMB=2048",
			}
		}
		network := fmt.Sprintf("-ip=127.0.0.1 -ip.bind=127.0.0.1 -port=%d -port.grpc=%d", basePort+index, basePort+index+grpcOffset)
		if _, err := c.startProcess(environment, slices.Concat([]string{binary, "-logtostderr"}, arguments, strings.Fields(network))...); err != nil {
			return err
		}
	}
	if err := waitUntil(ctx, func() error { return c.findLeader(volumeServerCount) }); err != nil {
		return err
	}
	for _, path := range []string{fmt.Sprintf("/vol/grow?count=%d", 4*volumeServerCount), "/dir/assign"} {
		if err := waitUntil(ctx, func() error { return getJSON(c.addresses[0], path, new(any)) }); err != nil {
			return err
		}
	}
	return nil
}

// findLeader makes the leader the target of the faults, once it lists every volume server.
func (c *cluster) findLeader(volumeServerCount int) error {
	for index, address := range c.addresses {
		var status struct{ IsLeader bool }
		if getJSON(address, "/cluster/status", &status) != nil || !status.IsLeader {
			continue
		}
		var topology json.RawMessage
		if err := getJSON(address, "/dir/status", &topology); err != nil {
			return err
		}
		if count := strings.Count(string(topology), `"PublicUrl"`); count < volumeServerCount {
			return fmt.Errorf("the leader lists %d of %d volume servers", count, volumeServerCount)
		}
		c.faultyNode = node{HTTPAddress: address, PID: c.serverIDs[index]}
		c.addresses[0], c.addresses[index] = address, c.addresses[0]
		return nil
	}
	return errors.New("no master is the leader")
}

func getJSON(address, path string, reply any) error {
	response, err := (&http.Client{Timeout: startTimeout}).Get("http://" + address + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s%s: %s", address, path, response.Status)
	}
	return json.NewDecoder(response.Body).Decode(reply)
}
