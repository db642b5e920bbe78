package oldvolume

// DeleteDuringVacuum vacuums the volume while key is deleted. SeaweedFS then appends a tombstone with a constant cookie.
func (v *Volume) DeleteDuringVacuum(key uint64) {
	v.Delete(key)
	v.Vacuum()
	v.appendNeedle(".dat", ".idx", key, v.encodeNeedle(File{Key: key, Cookie: 0x12345678}, nil, 0), -1)
}
