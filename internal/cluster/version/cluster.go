package version

import "sync/atomic"

// Cluster is a cluster version: the formats that nodes may write and send.
type Cluster uint32

const (
	// Cluster1 has the formats of release 0.1.0.
	Cluster1 Cluster = 1
	// Cluster2 has the formats of release 0.2.0.
	Cluster2 Cluster = 2
	// Cluster3 has the formats of release 0.3.0.
	Cluster3 Cluster = 3
	// Cluster4 has the formats of release 0.4.0.
	Cluster4 Cluster = 4
	// Cluster5 has the formats of release 0.4.1.
	Cluster5 Cluster = 5
	// MinServing is the lowest version at which this binary serves clients.
	MinServing = Cluster3
	// MaxCluster is the highest version that this binary supports, and that of a new cluster.
	MaxCluster = Cluster5
)

// DecodeCluster returns the version in a protobuf field. Release 0.1.0 leaves such fields at 0.
func DecodeCluster(field uint32) Cluster { return max(Cluster(field), Cluster1) }

// Active is the highest cluster version that a process knows to be in force. It is safe for
// concurrent use, and its zero value is Cluster1.
type Active struct {
	version atomic.Uint32
}

// Get returns the version.
func (a *Active) Get() Cluster { return DecodeCluster(a.version.Load()) }

// Raise sets the version, unless it is already higher.
func (a *Active) Raise(version Cluster) {
	for current := a.version.Load(); current < uint32(version); current = a.version.Load() {
		a.version.CompareAndSwap(current, uint32(version))
	}
}
