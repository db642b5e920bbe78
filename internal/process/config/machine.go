package config

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
)

// GetMachineID returns a number that all processes under the running Linux kernel share, or 0 on another system.
// Unlike /etc/machine-id, the boot id differs between clones of one image, and is the same in all containers of a machine.
func GetMachineID() uint64 {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || len(bootID) == 0 {
		return 0
	}
	sum := sha256.Sum256(bootID)
	return binary.BigEndian.Uint64(sum[:])
}
