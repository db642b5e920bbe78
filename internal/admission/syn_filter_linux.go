package admission

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// Offsets of a socket filter's loads (linux/filter.h). On a TCP socket, offset 0 is the TCP header.
const (
	tcpFlagsOffset = 13
	ipHeaderOffset = 1<<32 - 0x100000    // SKF_NET_OFF
	randomOffset   = 1<<32 - 0x1000 + 56 // SKF_AD_OFF + SKF_AD_RANDOM

	ipv4SourceOffset = ipHeaderOffset + 12
	ipv6SourceOffset = ipHeaderOffset + 8
	tcpFlagSYN       = 0x02
	// ipv6VersionBit is set in the first byte of an IPv6 header, and not in that of an IPv4 header.
	ipv6VersionBit = 0x20
)

// setSYNFilter makes the kernel pass only passedShare of the SYN packets of sources. A passedShare of 1 removes the filter.
func setSYNFilter(socket syscall.Conn, sources []netip.Addr, passedShare float64) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		if passedShare < 1 {
			program := buildSYNFilter(sources, passedShare)
			err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
		} else if err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0); errors.Is(err, unix.ENOENT) {
			err = nil
		}
	})
	return cmp.Or(controlErr, err)
}

// buildSYNFilter returns a classic BPF program. Accepted sockets inherit it, and it passes all their packets.
func buildSYNFilter(sources []netip.Addr, passedShare float64) []unix.SockFilter {
	const (
		loadByte     = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS
		loadWord     = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
		jumpIfAnyBit = unix.BPF_JMP | unix.BPF_JSET
	)
	pass, drop := unix.SockFilter{Code: unix.BPF_RET, K: math.MaxUint32}, unix.SockFilter{Code: unix.BPF_RET}
	hashIPv6Source := []unix.SockFilter{{Code: loadWord, K: ipv6SourceOffset}}
	for offset := uint32(4); offset < 16; offset += 4 {
		hashIPv6Source = append(hashIPv6Source, unix.SockFilter{Code: unix.BPF_MISC | unix.BPF_TAX},
			unix.SockFilter{Code: loadWord, K: ipv6SourceOffset + offset}, unix.SockFilter{Code: unix.BPF_ALU | unix.BPF_XOR | unix.BPF_X})
	}
	program := append([]unix.SockFilter{
		{Code: loadByte, K: tcpFlagsOffset},
		{Code: jumpIfAnyBit, K: tcpFlagSYN, Jt: 1},
		pass,
		{Code: loadWord, K: randomOffset},
		{Code: unix.BPF_JMP | unix.BPF_JGE, K: uint32(passedShare * math.MaxUint32), Jt: 1},
		pass,
		{Code: loadByte, K: ipHeaderOffset},
		{Code: jumpIfAnyBit, K: ipv6VersionBit, Jt: 2},
		{Code: loadWord, K: ipv4SourceOffset},
		{Code: unix.BPF_JMP | unix.BPF_JA, K: uint32(len(hashIPv6Source))},
	}, hashIPv6Source...)
	for chunk := range slices.Chunk(sources, math.MaxUint8) { // The offset of a conditional jump has 8 bits.
		for index, source := range chunk {
			program = append(program, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: hashAddress(source), Jt: uint8(len(chunk) - index)})
		}
		program = append(program, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JA, K: 1}, drop)
	}
	return append(program, pass)
}

// hashAddress returns the XOR of the 32-bit words of address.
func hashAddress(address netip.Addr) (hash uint32) {
	for words := address.Unmap().AsSlice(); len(words) > 0; words = words[4:] {
		hash ^= binary.BigEndian.Uint32(words)
	}
	return hash
}
