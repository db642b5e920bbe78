package recovery

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// No source knows the disks of a server that only an inventory has named, so its address stands for them.
// An empty server can take that address. Only a disk from before the first rebuild that lacked the server ends the wait.

// awaitedAddresses has ListedServers without a disk, by their address in lower case.
type awaitedAddresses map[string]*protocol.ListedServer

// add keeps the entry that address already has.
func (a awaitedAddresses) add(address string, absentSinceRecovery uint32) {
	if key := strings.ToLower(address); a[key] == nil {
		a[key] = &protocol.ListedServer{Address: strings.Clone(address), AbsentSinceRecovery: absentSinceRecovery}
	}
}

func (a awaitedAddresses) listEntries() []*protocol.ListedServer {
	return slices.SortedFunc(maps.Values(a), func(x, y *protocol.ListedServer) int { return cmp.Compare(x.Address, y.Address) })
}

func (a awaitedAddresses) listAddresses() (addresses []string) {
	for _, entry := range a.listEntries() {
		addresses = append(addresses, entry.Address)
	}
	return addresses
}

// removeReturnedServers ends the wait for each address at which one of servers has an old disk.
// A server with a disk of s.list is not the awaited one, whatever its address.
func (s *serverSet) removeReturnedServers(servers []*source) {
	isListed := map[uint64]bool{}
	for _, listed := range s.list.GetServers() {
		isListed[listed.Disk] = true
	}
	for _, server := range servers {
		key := strings.ToLower(server.Location.GetAddress())
		awaited := s.awaited[key]
		if awaited == nil || slices.ContainsFunc(server.listDiskIDs(), func(disk uint64) bool { return isListed[disk] }) {
			continue
		}
		isOldDisk := func(offer *protocol.DiskOffer) bool {
			return s.isPresent(offer.Disk) && offer.Position != nil && offer.Position.RecoveryCount < awaited.AbsentSinceRecovery
		}
		if slices.ContainsFunc(server.Offers, isOldDisk) {
			delete(s.awaited, key)
		}
	}
}

// removeIdentifiedServers ends the wait by address for each server that the rebuild with recoveryCount is the first to lack,
// and whose disk a volume has named. It follows the last call of findServerID.
func (s *serverSet) removeIdentifiedServers(recoveryCount uint32) {
	for address := range s.byAddress {
		if key := strings.ToLower(address); s.awaited[key].GetAbsentSinceRecovery() == recoveryCount {
			delete(s.awaited, key)
		}
	}
}

// addInventory awaits those of addresses that no source has or remembers, and then none of unusedAddresses.
func (s *serverSet) addInventory(addresses, unusedAddresses []string, recoveryCount uint32) {
	for _, address := range subtractAddresses(addresses, slices.Collect(maps.Keys(s.byAddress))) {
		s.awaited.add(address, recoveryCount)
	}
	for _, address := range unusedAddresses {
		delete(s.awaited, strings.ToLower(address))
	}
}
