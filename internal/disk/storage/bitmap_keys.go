package storage

import "github.com/mosaic-lens/smalti/internal/cluster/bitmap"

// Bitmap is an alias for the callers that do not import package bitmap yet.
type Bitmap = bitmap.Bitmap

// NewBitmap is bitmap.New.
func NewBitmap(keys []uint32) Bitmap { return bitmap.New(keys) }
