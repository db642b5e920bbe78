package confirmation

import (
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// maxVolumesPerRestart keeps a RecordRestart below replog.MaxCommandSize, whatever the length of the ids.
const maxVolumesPerRestart = 1 << 15

// splitRestart returns commands that together have the effect of command, which it changes and makes the last.
func splitRestart(command *metadata.RecordRestart) (parts []*metadata.RecordRestart) {
	for len(command.Volumes) > maxVolumesPerRestart {
		parts = append(parts, &metadata.RecordRestart{Volumes: command.Volumes[:maxVolumesPerRestart]})
		command.Volumes = command.Volumes[maxVolumesPerRestart:]
	}
	return append(parts, command)
}
