package protocol

// UnseenVolumeMarker is in the text of an Unavailable error that follows a majority's answer, so a retry would get the same.
const UnseenVolumeMarker = "a restart or a recovery of that may have missed it"

// MissingDisksMarker is like UnseenVolumeMarker, for a volume of which no server has a disk.
const MissingDisksMarker = "the disks of all replicas"
