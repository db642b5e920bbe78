// Package descriptors divides the process's limit on open files among its users.
package descriptors

// Budget has the shares of a limit. All of them together leave about 4% for outgoing calls, logs and listeners.
type Budget struct {
	// TransferCount bounds the incoming connections of a node, and the parallel files of a command. Each takes up to three
	// descriptors: the caller or the local file, and either two replicas, or one and a spool file.
	TransferCount int
	// ReserveCount bounds each of the three kinds of connection that a node accepts beyond its limit.
	ReserveCount int
	// CacheCount bounds what is open only for reuse: the files of a volume server or an index node, or the connections of a client.
	CacheCount int
}

// fixedCount is for the standard streams, the poller and the connections to the metadata nodes, which matter under a low limit.
const fixedCount = 32

// ComputeBudget returns the shares of limit. Each is at least 1.
func ComputeBudget(limit int) Budget {
	limit -= fixedCount
	return Budget{TransferCount: max(limit/4, 1), ReserveCount: max(limit/20, 1), CacheCount: max(limit/16, 1)}
}

// GetBudget returns the shares of the current RLIMIT_NOFILE.
func GetBudget() Budget { return ComputeBudget(getLimit()) }
