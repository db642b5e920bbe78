package simulation

var _ = register(&rarePaths,
	rarePath{name: "a restored metadata node halts", logMessage: "halted"},
	rarePath{name: "an unconfirmed volume refuses a read", answerText: "replicas have confirmed volume"},
	rarePath{name: "an incomplete volume refuses a read", answerText: "the metadata was rebuilt without a disk"},
	rarePath{name: "a file whose commit may be lost is refused", answerText: "may have lost its commit"},
)
