package simulation

var _ = register(&rarePaths,
	rarePath{name: "a metadata node installs a snapshot", logMessage: "installed a snapshot"},
	rarePath{name: "volume servers confirm the history", logMessage: "volume servers confirmed the history"},
	rarePath{name: "the log waits for its disk", logMessage: "the log waits for its disk"},
)
