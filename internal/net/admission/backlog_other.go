//go:build !linux

package admission

import "net"

const maxBacklog = 0

func setBacklog(*net.TCPListener, int) {}

// exceedsBacklog turns the limit on accepts off. With a long backlog, it would accept only connections that have timed out.
func exceedsBacklog(*net.TCPListener) bool { return true }

func isListenQueueFull(*net.TCPListener) bool { return false }
