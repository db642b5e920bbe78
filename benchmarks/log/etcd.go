package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

type etcdClient [nodeCount][connectionCount]*clientv3.Client

// configureEtcd prepares a cluster with etcd's default settings.
func (c *cluster) configureEtcd(binary string) error {
	addresses, err := reserveAddresses(2 * nodeCount)
	if err != nil {
		return err
	}
	var members []string
	for node := range nodeCount {
		members = append(members, fmt.Sprintf("%d=http://%s", node, addresses[node]))
	}
	var clients etcdClient
	for node := range nodeCount {
		name, peerURL, clientURL := strconv.Itoa(node), "http://"+addresses[node], "http://"+addresses[nodeCount+node]
		c.commands[node] = []string{
			binary, "--name", name, "--data-dir", filepath.Join(c.directory, name),
			"--initial-cluster", strings.Join(members, ","),
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
		}
		for index := range connectionCount {
			if clients[node][index], err = clientv3.New(clientv3.Config{Endpoints: []string{clientURL}, Logger: zap.NewNop()}); err != nil {
				return err
			}
		}
	}
	c.client, c.findLeader, c.closeClient = &clients, clients.findLeader, clients.close
	// A follower forwards a put to the dead leader and then waits 7 s. Repeating it sooner
	// leaves only the election in the gap.
	c.retryTimeout = 25 * time.Millisecond
	return nil
}

func (c *etcdClient) put(ctx context.Context, node int, key, version uint64) (uint64, error) {
	var value [valueSize]byte
	binary.LittleEndian.PutUint64(value[:], version)
	_, err := c[node][key%connectionCount].Put(ctx, strconv.FormatUint(key, 10), string(value[:]))
	return unknownVersion, err
}

func (c *etcdClient) get(ctx context.Context, node int, key uint64) (uint64, error) {
	response, err := c[node][key%connectionCount].Get(ctx, strconv.FormatUint(key, 10))
	if err != nil || len(response.Kvs) == 0 {
		return 0, err
	}
	return binary.LittleEndian.Uint64(response.Kvs[0].Value), nil
}

func (c *etcdClient) findLeader(ctx context.Context) (int, error) {
	for node, clients := range c {
		status, err := clients[0].Status(ctx, clients[0].Endpoints()[0])
		if err != nil || status.Leader == status.Header.MemberId {
			return node, err
		}
	}
	return 0, errors.New("etcd has no leader")
}

func (c *etcdClient) close() {
	for _, clients := range c {
		for _, client := range clients {
			_ = client.Close()
		}
	}
}
