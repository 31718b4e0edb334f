// Package api holds the protobuf definitions used between nodes.
package api

//go:generate sh generate.sh
