package replicaset

// GetRevocationQuorum returns how many of the cluster's serverCount volume servers must sync the settings of
// the collections before their acknowledgement. A rebuild that lacks as many servers may lack a revocation.
func GetRevocationQuorum(serverCount int) int {
	return min(serverCount, max(Quorum, (serverCount+1)/2))
}
