package schema

// AbsentAccessKeyID is the id of no access key. Its DeleteAccessKey changes nothing, but makes the archive reach that command.
const AbsentAccessKeyID = "/"
