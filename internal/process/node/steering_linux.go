package node

import (
	"errors"
	"fmt"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/dial"
)

// splitListener adds listeners for peers and monitors to the port of first. After an error, the result has only first.
// That was bound without SO_REUSEPORT, so a second process at the address still fails.
func splitListener(first *net.TCPListener) (listenerSet, error) {
	sharePort := func(network, address string, socket syscall.RawConn) error {
		return errors.Join(configureListeningSocket(network, address, socket), setSocketOption(socket, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
	}
	listeners := listenerSet{}
	socket, err := first.SyscallConn()
	if err == nil {
		err = sharePort("", "", socket)
	}
	// The kernel numbers the listeners of a port in the order of their creation.
	for origin := admission.OriginPeer; err == nil && origin <= admission.OriginMonitor; origin++ {
		var next net.Listener
		if next, err = listenTCP(first.Addr().String(), sharePort); err == nil {
			listeners[origin] = next
		}
	}
	if err == nil {
		err = steerConnections(first, nil)
	}
	if err != nil {
		listeners.close()
		clear(listeners)
	}
	listeners[admission.OriginCaller] = first
	return listeners, err
}

// steerConnections replaces the program that selects one of the listeners on the port of listener for each SYN.
func steerConnections(listener net.Listener, monitors []sourceID) error {
	socket, err := listener.(*net.TCPListener).SyscallConn()
	if err != nil {
		return err
	}
	program := buildSteeringProgram(monitors)
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
	if err = errors.Join(controlErr, err); err != nil {
		return fmt.Errorf("set SO_ATTACH_REUSEPORT_CBPF, which needs Linux 4.6: %w", err)
	}
	return nil
}

// buildSteeringProgram returns classic BPF whose result is the admission.Origin of a SYN.
func buildSteeringProgram(monitors []sourceID) []unix.SockFilter {
	const (
		ipHeader           = 1<<32 - 0x100000 // SKF_NET_OFF
		loadByte, loadWord = unix.BPF_LD | unix.BPF_ABS | unix.BPF_B, unix.BPF_LD | unix.BPF_ABS | unix.BPF_W
		copyToX, copyToA   = unix.BPF_MISC | unix.BPF_TAX, unix.BPF_MISC | unix.BPF_TXA
		maxHopCount        = 48
	)
	// Both IP versions leave the sourceID in X, and the hop limit in A. A jump skips Jt or Jf instructions.
	program := []unix.SockFilter{
		{Code: loadByte, K: ipHeader},
		{Code: unix.BPF_JMP | unix.BPF_JGE, K: 6 << 4, Jt: 4},
		{Code: loadWord, K: ipHeader + 12}, {Code: copyToX}, {Code: loadByte, K: ipHeader + 8},
		{Code: unix.BPF_JMP | unix.BPF_JA, K: 3},
		{Code: loadWord, K: ipHeader + 20}, {Code: copyToX}, {Code: loadByte, K: ipHeader + 7},
		{Code: unix.BPF_JMP | unix.BPF_JGT, K: dial.PeerHopLimit, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JGE, K: dial.PeerHopLimit - maxHopCount, Jf: 1},
		{Code: unix.BPF_RET, K: uint32(admission.OriginPeer)},
		{Code: copyToA},
	}
	for _, source := range monitors {
		program = append(program,
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: uint32(source), Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET, K: uint32(admission.OriginMonitor)})
	}
	return append(program, unix.SockFilter{Code: unix.BPF_RET, K: uint32(admission.OriginCaller)})
}
