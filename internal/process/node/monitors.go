package node

import (
	"encoding/binary"
	"log/slog"
	"net"
	"net/netip"
	"sync"
)

// maxMonitorCount keeps the steering program, and its replacement, within the 20 KiB of net.core.optmem_max on older kernels.
const maxMonitorCount = 128

// sourceID is the last four bytes of an IP address.
type sourceID uint32

// monitorSet steers the hosts that send only health checks and scrapes to the listener of admission.OriginMonitor.
// Their checks are periodic, so they are known before a flood begins.
type monitorSet struct {
	// listener is nil if the node has none for that origin.
	listener net.Listener
	logger   *slog.Logger

	mutex sync.Mutex
	// isMonitor is false for a host that has sent other requests after a check.
	isMonitor map[sourceID]bool
}

// recordRequest takes each check, and each other request that the listener has accepted.
func (s *monitorSet) recordRequest(remoteAddress string, isCheck bool) {
	address, err := netip.ParseAddrPort(remoteAddress)
	if s.listener == nil || err != nil {
		return
	}
	ip := address.Addr().As16()
	source := sourceID(binary.BigEndian.Uint32(ip[12:]))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isMonitor, isKnown := s.isMonitor[source]; isKnown && (isCheck || !isMonitor) {
		return
	}
	if s.isMonitor == nil || len(s.isMonitor) >= maxMonitorCount {
		s.isMonitor = map[sourceID]bool{} // Each monitor returns with its next check.
	}
	s.isMonitor[source] = isCheck
	var monitors []sourceID
	for source, isMonitor := range s.isMonitor {
		if isMonitor {
			monitors = append(monitors, source)
		}
	}
	if err := steerConnections(s.listener, monitors); err != nil {
		s.logger.Warn("updating the hosts of health checks failed", "error", err)
	}
}
