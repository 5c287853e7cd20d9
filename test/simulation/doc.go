// Package simulation runs whole production nodes in one seeded simulation.
//
// The bugs that matter in a split need several rare things at once: a power
// loss between two durable steps, while a message is late, while a client
// retries. Here they are routine. Only the network, disks, clocks and task
// scheduling are simulated, and a seed replays a run exactly.
//
// A test builds a Cluster, scripts it, and ends with Check:
//
//	c := NewCluster(t, Options{Seed: 1})
//	c.StartWorkload()
//	c.OnFailpoint(nil, "child.first-flush.before", func(m *Machine) { m.LosePower(false) })
//	c.Split("p08#", pb.Cut_CUT_LINK)
//	c.RunFor(time.Second)
//	c.Check()
//
// Machine has the process and disk faults, and Network the message filters.
// Methods that wait (Run, Wait, Execute, Split, Check) advance the simulation,
// so only the test's own goroutine may call them, never a callback.
//
// TestRandomFaults draws faults and operator commands at random:
//
//	go test ./test/simulation -run RandomFaults -seed 17 -seeds 1 -log    # one seed, with logs
//	go test ./test/simulation -run RandomFaults -seeds 10000 -timeout 0   # many, in parallel
package simulation
