package stripe

// IsRecordInShard reports whether the shard at shardIndex has a part of the record of key. No parity shard does.
func (s *Stripe) IsRecordInShard(key uint32, shardIndex int) bool {
	record, isFound := s.Manifest.FindRecord(key)
	start := int64(shardIndex) * s.getPieceLength()
	return isFound && record.Offset < start+s.getPieceLength() && record.Offset+record.Length > start
}
