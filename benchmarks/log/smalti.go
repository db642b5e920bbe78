package main

import (
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A put is | key 8 | version 8 | rest of the value |, and a get is | key 8 |. Each reply is a
// version, except that of a commutative put, which is empty.
var (
	putProcedures = map[replog.Class]rpc.Procedure[rpc.Bytes, rpc.Bytes]{
		replog.Ordered:     rpc.Declare[rpc.Bytes, rpc.Bytes](1, "PutOrdered", rpc.RoleNode),
		replog.Commutative: rpc.Declare[rpc.Bytes, rpc.Bytes](2, "PutCommutative", rpc.RoleNode),
	}
	getProcedure = rpc.Declare[rpc.Bytes, rpc.Bytes](3, "Get", rpc.RoleNode)
	byteOrder    = binary.LittleEndian
)

// smaltiClient makes one call for each command.
type smaltiClient struct {
	nodes     [nodeCount][connectionCount]*rpc.Client
	procedure rpc.Procedure[rpc.Bytes, rpc.Bytes]
}

func newLogConfig(directory string, addresses []string, node int) replog.Config {
	return replog.Config{ClusterID: "benchmark", Directory: filepath.Join(directory, strconv.Itoa(node)), Addresses: addresses, NodeIndex: node}
}

// configureSmalti prepares a cluster whose client sends commands of the class named system.
func (c *cluster) configureSmalti(system string) error {
	addresses, err := reserveAddresses(nodeCount)
	if err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	var pools [connectionCount]*rpc.Pool
	for index := range pools {
		pools[index] = rpc.NewPool(rpc.Dialer{})
	}
	c.closeClient = func() {
		for _, pool := range pools {
			pool.Close()
		}
	}
	client := smaltiClient{procedure: putProcedures[replog.Ordered]}
	if system == "commutative" {
		client.procedure = putProcedures[replog.Commutative]
	}
	for node, address := range addresses {
		if err := replog.Bootstrap(newLogConfig(c.directory, addresses, node)); err != nil {
			return err
		}
		c.commands[node] = append([]string{executable, "node", c.directory, strconv.Itoa(node)}, addresses...)
		for index, pool := range pools {
			client.nodes[node][index] = pool.Client(address)
		}
	}
	c.client, c.retryTimeout = client, time.Second
	c.findLeader = func(context.Context) (int, error) { return 0, nil } // All nodes are alike.
	return nil
}

func (c smaltiClient) put(ctx context.Context, node int, key, version uint64) (uint64, error) {
	request := make(rpc.Bytes, 8+valueSize)
	byteOrder.PutUint64(request, key)
	byteOrder.PutUint64(request[8:], version)
	return decodeVersion(c.procedure.Call(ctx, c.nodes[node][key%connectionCount], &request))
}

func (c smaltiClient) get(ctx context.Context, node int, key uint64) (uint64, error) {
	request := rpc.Bytes(byteOrder.AppendUint64(nil, key))
	return decodeVersion(getProcedure.Call(ctx, c.nodes[node][key%connectionCount], &request))
}

func decodeVersion(reply *rpc.Bytes, err error) (uint64, error) {
	if err != nil || len(*reply) == 0 {
		return unknownVersion, err
	}
	return byteOrder.Uint64(*reply), nil
}
