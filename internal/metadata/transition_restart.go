package metadata

// recordRestart makes the volumes safe against a loss of the log's last commands that no volume
// server noticed. A lost grant could issue a key twice, so the volumes get no more grants. A lost
// commit leaves a saved file that looks abandoned, so they keep those.
func (t transition) recordRestart(command *RecordRestart) {
	for _, id := range command.Volumes {
		if previous, _, err := t.lookUpVolume(id); err == nil && !previous.KeepsUncommitted {
			volume := previous.cloneNextEpoch()
			volume.State, volume.KeepsUncommitted = max(volume.State, Draining), true
			t.publishVolume(previous, volume)
		}
	}
}
