package cluster

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"
)

// Network injects packet faults between the nodes of a cluster that has
// DistinctAddresses. Each fault lasts until its heal function or Heal is
// called. Traffic between the test and the nodes is never affected.
type Network struct {
	t         testing.TB
	delayLine *delayLine

	mutex  sync.Mutex
	faults map[*string]struct{} // the rules of each fault in force
}

// Packets are dropped on input, so the sender sees silence and no local error.
const networkRuleset = `
table ip faults {
	chain loss { type filter hook input priority 0; }
}
table netdev faults {
	chain delay { type filter hook ingress device lo priority 0; }
}`

// NewNetwork prepares the fault rules. It skips the test unless it runs in
// private namespaces; see RunInNamespaces.
func NewNetwork(t testing.TB) *Network {
	t.Helper()
	RequireNamespaces(t)
	n := &Network{t: t, delayLine: startDelayLine(t), faults: map[*string]struct{}{}}
	n.applyRules(networkRuleset)
	t.Cleanup(func() { n.applyRules("delete table ip faults; delete table netdev faults") })
	return n
}

// Partition drops all packets between the two sides. Nodes on neither side
// still reach both, which makes the partition partial.
func (n *Network) Partition(left, right []*Node) (heal func()) {
	return n.addFault(formatDropRule(left, right, "") + formatDropRule(right, left, ""))
}

// PartitionOneWay drops the packets that sources send to destinations.
func (n *Network) PartitionOneWay(sources, destinations []*Node) (heal func()) {
	return n.addFault(formatDropRule(sources, destinations, ""))
}

// LosePackets drops lossPercent of the packets between the sides, each way.
func (n *Network) LosePackets(left, right []*Node, lossPercent int) (heal func()) {
	condition := fmt.Sprintf("numgen random mod 100 <= %d", lossPercent-1)
	return n.addFault(formatDropRule(left, right, condition) + formatDropRule(right, left, condition))
}

// DelayPackets delays the packets between the sides by delay, each way. The
// last call sets the delay of all delayed links.
func (n *Network) DelayPackets(left, right []*Node, delay time.Duration) (heal func()) {
	n.delayLine.delay.Store(int64(delay))
	const rule = "add rule netdev faults delay %s fwd to " + delayDevice + "\n"
	return n.addFault(fmt.Sprintf(rule, formatLinkMatch(left, right)) + fmt.Sprintf(rule, formatLinkMatch(right, left)))
}

// Heal removes all faults.
func (n *Network) Heal() { n.updateFaults(func() { clear(n.faults) }) }

func (n *Network) addFault(rules string) (heal func()) {
	n.updateFaults(func() { n.faults[&rules] = struct{}{} })
	return func() { n.updateFaults(func() { delete(n.faults, &rules) }) }
}

func (n *Network) updateFaults(update func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	update()
	script := []string{"flush chain ip faults loss; flush chain netdev faults delay"}
	for rules := range n.faults {
		script = append(script, *rules)
	}
	n.applyRules(strings.Join(script, "\n"))
}

// applyRules applies an nftables script as one transaction.
func (n *Network) applyRules(script string) {
	runTool(n.t, "nft", script)
}

func formatDropRule(sources, destinations []*Node, condition string) string {
	return fmt.Sprintf("add rule ip faults loss %s %s drop\n", formatLinkMatch(sources, destinations), condition)
}

func formatLinkMatch(sources, destinations []*Node) string {
	return fmt.Sprintf("ip saddr { %s } ip daddr { %s }", joinHosts(sources), joinHosts(destinations))
}

func joinHosts(nodes []*Node) string {
	hosts := make([]string, len(nodes))
	for i, node := range nodes {
		hosts[i] = node.Host()
	}
	return strings.Join(hosts, ", ")
}
