// Package simulation tests the production consensus code, with its real log and
// index databases, on a simulated network, disk and clock. A seed determines the
// cluster size, the fault rates and every event, so a failure replays exactly:
//
//	go test ./internal/store/metadata/consensus/simulation -run RandomFaults -seed-count 10000
//	go test ./internal/store/metadata/consensus/simulation -run RandomFaults -seed-count 1 -first-seed 42 -v
package simulation
