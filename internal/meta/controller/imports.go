package controller

import (
	"crypto/rand"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// PlanPart places a part of an imported volume.
func (c *Controller) PlanPart(sizeBytes uint64) (*metadata.NewVolume, error) {
	part, err := c.newPlanner().PlanPart(sizeBytes)
	if err == nil {
		part.Secret = make([]byte, fileid.SecretSize)
		rand.Read(part.Secret)
	}
	return part, err
}
