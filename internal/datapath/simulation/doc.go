// Package simulation tests the production data path, datapath.Node, on the fake clock of
// testing/synctest, with a simulated transport, simulated controllers and in-memory disks.
// It consists of tests only.
//
//	go test ./internal/datapath/simulation                                    everything, with the default seeds
//	go test ./internal/datapath/simulation -run TestSeeds -seeds 10000        more seeds
//	go test ./internal/datapath/simulation -run TestSeeds -seed 17 -count 20  replay one seed; -trace prints every event
//	go run ./internal/datapath/simulation/mutate                              remove each guard, and expect a failure
//
// A seed fixes the topology, the settings, the video bytes, and the time, kind and operands of every
// client operation and fault. It does not fix the order of goroutines that are runnable at the same
// instant, the iteration order of maps, or the random numbers of the production code (video keys,
// upload groups, jitter). A replay therefore repeats the schedule but not the exact interleaving,
// and a failure prints the trace of the affected video, so that it can be analyzed without one.
package simulation
