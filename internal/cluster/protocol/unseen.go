package protocol

// UnseenVolumeMarker is in the text of an Unavailable error that follows a majority's answer, so a retry would get the same.
const UnseenVolumeMarker = "a restart or a recovery of that may have missed it"
