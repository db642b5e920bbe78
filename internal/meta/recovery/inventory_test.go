package recovery

import (
	"fmt"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func listAddresses(set uint) (addresses []string) {
	for ; set != 0; set &= set - 1 {
		addresses = append(addresses, fmt.Sprintf("v%d:1", bits.TrailingZeros(set)))
	}
	return addresses
}

func TestInventoryRuleForEverySetOfFourServers(t *testing.T) {
	for sets := range uint(1 << 16) {
		answering, incomplete, inventory, named := sets&15, sets>>4&15, sets>>8&15, sets>>12
		request := &protocol.PlanRecoveryRequest{Inventory: listAddresses(inventory), AbsentServers: listAddresses(named)}
		for flags := range 4 {
			hasSyncedDeletes, hasOnlyDisks := flags&1 != 0, flags&2 != 0
			absent, err := attendance{listAddresses(answering), listAddresses(incomplete), hasSyncedDeletes, hasOnlyDisks}.checkInventory(request)
			expectedAbsent, isInventoryComplete := incomplete|inventory&^answering, inventory != 0 && answering&^inventory == 0
			isAccepted := inventory == 0 && !hasOnlyDisks || isInventoryComplete
			if expectedAbsent != 0 {
				isAccepted = hasSyncedDeletes && isInventoryComplete && (len(absent) == 1 || expectedAbsent&^named == 0)
			}
			require.Equal(t, listAddresses(expectedAbsent), absent)
			require.Equal(t, isAccepted, err == nil, "sets %04x, flags %02b: %v", sets, flags, err)
		}
	}
}

func TestInventoryIgnoresCaseAndRepeatedAddresses(t *testing.T) {
	found := attendance{answering: []string{"v1:1"}, incomplete: []string{"v2:1", "v2:1"}, hasSyncedDeletes: true}
	absent, err := found.checkInventory(&protocol.PlanRecoveryRequest{Inventory: []string{"V1:1", "V2:1", "v2:1"}})
	require.NoError(t, err)
	require.Equal(t, []string{"v2:1"}, absent)
}
