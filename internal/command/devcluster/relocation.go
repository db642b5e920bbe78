package devcluster

import (
	"context"
	"fmt"
	"slices"
)

// listStoredVolumeAddresses returns those of the volume servers in the previous run, or nil.
func listStoredVolumeAddresses(directory string) (addresses []string) {
	stored, isNew, err := resolveLayout(directory, Layout{})
	if err != nil || isNew { // prepareNodes reports the error.
		return nil
	}
	_, volumes := stored.planNodes("", directory)
	for _, node := range volumes {
		addresses = append(addresses, node.HTTPAddress)
	}
	return addresses
}

// confirmRelocation lets the volumes take deletes after their servers have started on other ports.
// The new processes hold the locks of the same directories, so the earlier ones have ended.
func confirmRelocation(ctx context.Context, formerAddresses []string, metadata, volumes []Node) error {
	if len(formerAddresses) == 0 || formerAddresses[0] == volumes[0].HTTPAddress {
		return nil
	}
	arguments := slices.Concat([]string{"admin", "confirm-stopped", "--metadata", joinAddresses(metadata)}, formerAddresses)
	if _, err := runCommand(ctx, metadata[0].Command[0], arguments...); err != nil {
		return fmt.Errorf("confirm the new addresses of the volume servers: %w", err)
	}
	return nil
}
