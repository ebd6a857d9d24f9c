// Package simulation tests the production data path, datapath.Node, on the fake clock of
// testing/synctest, with a simulated transport, simulated controllers and in-memory disks.
// It consists of tests only.
//
//	go test ./internal/datapath/simulation                          everything, with the default seeds
//	go test ./internal/datapath/simulation -run TestName -seed 17   one test with another seed; -trace prints every event
//	go run ./test/explore                                           everything, with new seeds
//	go run ./internal/datapath/simulation/mutate                    remove each guard, and expect a failure
//
// A run replays exactly, and each failure prints the command that repeats it. The seed fixes the
// latencies, the order of goroutines and of maps, and the random numbers of the production code. In
// a seeded test it also fixes the topology, the client operations and the faults. For that,
// TestMain builds the package a second time with the overlay of package replay.
//
// Any change to the code gives a seed another interleaving. So a test must pass with every seed,
// and an expected failure or a mutant must fail with every seed.
package simulation
