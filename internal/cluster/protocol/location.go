package protocol

import "strings"

// GetPublicHost returns PublicAddress without the scheme, which it has if that differs from the cluster's.
func (x *Location) GetPublicHost() string {
	return strings.TrimPrefix(strings.TrimPrefix(x.GetPublicAddress(), "http://"), "https://")
}
