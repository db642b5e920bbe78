// Package simulation runs the production metadata nodes, volume servers, gateway, Go client and admin commands in
// one process, on a simulated clock, network and disks. A seed decides the cluster's size and a sequence of
// rounds. A round injects overlapping faults under load, ends them, and waits until the cluster has converged.
//
// To extend it, add a file that registers a fault, an operation, an invariant, a remedy or a rarePath
// (registry_test.go). That code runs under simulation.mutex, as if on one thread, and must block only in
// sleep, runUnlocked or a function that calls them. docs/testing.md has the commands.
package simulation
