package simulation

var _ = register(&faults, fault{name: "connection reset", severity: transient, inject: func(_ *simulation, target *machine) bool {
	target.endpoint.ResetConnections()
	return true
}})
