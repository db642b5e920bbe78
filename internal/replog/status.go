package replog

// Status is one node's view of the log.
type Status struct {
	NodeIndex int `json:"nodeIndex"`
	// Voting is false while the node verifies or recovers its disk after a start.
	Voting        bool           `json:"voting"`
	AppliedIndex  uint64         `json:"appliedIndex"`
	SnapshotIndex uint64         `json:"snapshotIndex"`
	WALBytes      int64          `json:"walBytes"`
	Members       []MemberStatus `json:"members"`
}

// MemberStatus describes a node and the lane that it owns.
type MemberStatus struct {
	Index   int    `json:"index"`
	Address string `json:"address"`
	// Reachable reports whether a message from the member arrived recently.
	Reachable bool `json:"reachable"`
	// Revoked reports whether another node is filling the member's slots.
	Revoked bool `json:"revoked"`
	// ChosenIndex is the slot up to which all slots of the lane are known to be chosen.
	ChosenIndex uint64 `json:"chosenIndex"`
}
