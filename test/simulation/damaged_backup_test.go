package simulation

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/restore"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
)

var (
	repairedBackup = rarePath{name: "the repair of a damaged backup"}
	refusedRestore = rarePath{name: "a restore finds damage"}
)

var _ = register(&rarePaths, repairedBackup, refusedRestore)

// damageBackup returns a copy of objects in which the data object with name is missing, truncated or corrupt. name is empty if there is none.
func (s *simulation) damageBackup(objects map[string][]byte) (damaged map[string][]byte, name string) {
	names := filterElements(slices.Sorted(maps.Keys(objects)), func(name string) bool { return strings.HasPrefix(name, "data/") })
	if len(names) == 0 {
		return objects, ""
	}
	damaged, name = maps.Clone(objects), drawElement(s, names)
	offset, kind := s.random.IntN(len(objects[name])), drawElement(s, []string{"missing", "truncated", "corrupt"})
	switch kind {
	case "missing":
		delete(damaged, name)
	case "truncated":
		damaged[name] = objects[name][:offset]
	default:
		damaged[name] = slices.Clone(objects[name])
		damaged[name][offset] ^= 1
	}
	s.logf("the backup's object %s is %s", name, kind)
	return damaged, name
}

// verifyBackup is "smalti backup verify".
func (s *simulation) verifyBackup(objects map[string][]byte) error {
	source, err := openBackupSource(targettest.NewMemory(objects))
	if err == nil {
		s.runUnlocked(func() { err = restore.Verify(context.Background(), source, allVolumes) })
	}
	return err
}

func reportsDamage(err error) bool {
	return err != nil && strings.Contains(err.Error(), repository.ErrDamaged.Error())
}

// repairDamagedBackup damages a copy of the last checked backup. If "smalti backup --repair" then exits with 0, that copy must be intact.
func (s *simulation) repairDamagedBackup() {
	damaged, name := s.damageBackup(s.backups.checked.objects)
	if name == "" {
		return
	}
	volume, err := strconv.ParseUint(strings.Split(name, "/")[2], 10, 32) // The name is data/GENERATION/VOLUME/RANDOM.
	require.NoError(s.t, err)
	repaired := s.runBackup(newBackupTarget(damaged), backupTimeout, []uint32{uint32(volume)})
	if repaired == nil || s.maxSeverity == disaster {
		return
	}
	if err := s.verifyBackup(repaired.objects); err != nil {
		s.failf("Backed up: after the repair of volume %d: %v", volume, err)
	}
	s.monitor.addCount(repairedBackup.getCountName())
}
