// Package timeouts divides the second within which a node answers or refuses a
// request (docs/guarantees.md). Every wait on that path takes its limit from here.
package timeouts

import "time"

const (
	// Promised is the longest time that a client waits for a refusal.
	Promised = time.Second
	// Request bounds the waits of one request at one node. The rest of Promised is
	// for socket queues and scheduling delays on a saturated machine.
	Request = Promised - 300*time.Millisecond
	// Ping is how long an upload waits before it checks whether the other nodes answer at all.
	Ping = Request / 7
	// LastStep is the least time that an upload allows for its call to the metadata nodes.
	LastStep = 2 * Ping
	// Prefetch is how long a Go client keeps an id that it has assigned ahead of an upload.
	Prefetch = 200 * time.Millisecond
)
