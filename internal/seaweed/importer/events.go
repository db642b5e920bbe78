package importer

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize"
)

// Event is something to tell the operator. Its fields are those of "smalti import --json".
type Event interface {
	// GetType returns the value of the field "type".
	GetType() string
	fmt.Stringer
}

// Refusal names a volume, or with Key a file, that is not imported.
type Refusal struct {
	Volume uint32 `json:"volume"`
	Path   string `json:"path,omitempty"`
	// Key is in hex. ID is empty if damage hides the cookie.
	Key   string `json:"key,omitempty"`
	ID    string `json:"fid,omitempty"`
	Cause string `json:"cause"`
}

// Warning names something that needs no action for the import to be complete.
type Warning Refusal

// Manifest names a file that was joined from chunks. The chunks are files too.
type Manifest struct {
	Volume uint32   `json:"volume"`
	ID     string   `json:"fid"`
	Chunks []string `json:"chunks"`
}

// The states of a volume after its import.
const (
	// StateSwitched means that the cluster serves it, and StateCopied that its requests are still forwarded, or get 503.
	StateSwitched = "switched"
	StateCopied   = "copied"
	StateRefused  = "refused"
	// StateChecked is the result of a dry run.
	StateChecked = "checked"
)

// Counts describe volumes. FileCount is that of the live files in the cluster; the others are the work of this run.
type Counts struct {
	FileCount    int   `json:"fileCount"`
	SavedCount   int   `json:"savedCount"`
	SavedBytes   int64 `json:"savedBytes"`
	DeletedCount int   `json:"deletedCount"`
	RefusedCount int   `json:"refusedCount"`
}

// VolumeResult is the last event of a volume.
type VolumeResult struct {
	Volume     uint32 `json:"volume"`
	Collection string `json:"collection"`
	State      string `json:"state"`
	// IsRemovable is set if the volume is switched, all its replicas were compared, and the local ones are read-only and have nothing that the cluster lacks.
	IsRemovable bool `json:"isRemovable"`
	// FinalCopyCount of the volume's CopyCount replicas were imported completely while they were read-only.
	FinalCopyCount int `json:"finalCopyCount"`
	CopyCount      int `json:"copyCount"`
	Counts
}

// Progress is the share of the volumes' size that is done.
type Progress struct {
	DoneBytes  int64 `json:"doneBytes"`
	TotalBytes int64 `json:"totalBytes"`
}

// Summary adds up the results of the volumes.
type Summary struct {
	VolumeCount         int `json:"volumeCount"`
	SwitchedVolumeCount int `json:"switchedVolumeCount"`
	RefusedVolumeCount  int `json:"refusedVolumeCount"`
	Counts
}

func (Refusal) GetType() string      { return "refusal" }
func (Warning) GetType() string      { return "warning" }
func (Manifest) GetType() string     { return "manifest" }
func (VolumeResult) GetType() string { return "volume" }
func (Progress) GetType() string     { return "progress" }
func (Summary) GetType() string      { return "summary" }

func (r Refusal) String() string { return "refused: " + r.describe() }
func (w Warning) String() string { return "warning: " + Refusal(w).describe() }

func (r Refusal) describe() string {
	subject := fmt.Sprintf("volume %d", r.Volume)
	if r.Key != "" {
		subject = cmp.Or(r.ID, subject+", key "+r.Key)
	}
	if r.Path != "" {
		subject += " in " + r.Path
	}
	return subject + ": " + r.Cause
}

func (m Manifest) String() string { return fmt.Sprintf("%s has %d chunks", m.ID, len(m.Chunks)) }

func (c Counts) String() string {
	return fmt.Sprintf("%d files; saved %d (%s), deleted %d, refused %d", c.FileCount, c.SavedCount, humanize.IBytes(uint64(c.SavedBytes)), c.DeletedCount, c.RefusedCount)
}

func (v VolumeResult) String() string {
	switch v.State {
	case StateRefused:
		return fmt.Sprintf("volume %d: refused", v.Volume)
	case StateCopied:
		return fmt.Sprintf("volume %d: copied, %s; not switched: %d of %d replicas are read-only and imported", v.Volume, v.Counts, v.FinalCopyCount, v.CopyCount)
	}
	return fmt.Sprintf("volume %d: %s, %s", v.Volume, v.State, v.Counts)
}

func (p Progress) String() string {
	return fmt.Sprintf("%d%% done: %s of %s", 100*p.DoneBytes/max(p.TotalBytes, 1), humanize.IBytes(uint64(p.DoneBytes)), humanize.IBytes(uint64(p.TotalBytes)))
}

func (s Summary) String() string {
	return fmt.Sprintf("%d volumes (%d switched, %d refused), %s", s.VolumeCount, s.SwitchedVolumeCount, s.RefusedVolumeCount, s.Counts)
}

func (s *Summary) add(result VolumeResult) {
	s.VolumeCount++
	switch result.State {
	case StateSwitched:
		s.SwitchedVolumeCount++
	case StateRefused:
		s.RefusedVolumeCount++
	}
	s.FileCount += result.FileCount
	s.SavedCount += result.SavedCount
	s.SavedBytes += result.SavedBytes
	s.DeletedCount += result.DeletedCount
	s.RefusedCount += result.RefusedCount
}

func formatKey(key uint64) string           { return fmt.Sprintf("%02x", key) }
func formatChecksum(checksum uint32) string { return fmt.Sprintf("%08x", checksum) }

// Report passes an event to Options.Report, in turn with those of the import.
func (im *Importer) Report(event Event) {
	im.reportMutex.Lock()
	defer im.reportMutex.Unlock()
	if result, isResult := event.(VolumeResult); isResult {
		im.summary.add(result)
	}
	im.options.Report(event)
}
