package protocol

// MaxAvoidedVolumeCount is how many of AssignRequest.AvoidedVolumes a metadata node considers.
const MaxAvoidedVolumeCount = 16
