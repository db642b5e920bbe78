package simulation

var _ = register(&rarePaths,
	rarePath{name: "a disk is taken out of service", logMessage: "disk is out of service"},
	rarePath{name: "a disk is an outdated copy", logMessage: "the disk is an outdated copy"},
	rarePath{name: "a copy is quarantined", logMessage: "a copy differs from the committed content"},
	rarePath{name: "a replica fetches a file", counter: "smalti_volume_fetched_files_total"},
	rarePath{name: "a replica relays a read", counter: "smalti_volume_remote_reads_total"},
	rarePath{name: "a read finds a corrupt copy", counter: "smalti_volume_corrupt_reads_total"},
	rarePath{name: "a replica is compacted", counter: "smalti_maintenance_compactions_total"},
)
