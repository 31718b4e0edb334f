package launcher

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// ClusterFileName is the file in the data directory that exists while the cluster can serve.
const ClusterFileName = "cluster.json"

const clusterFileFormat = 1

// The roles, which are also the names of their commands.
const (
	RoleStore     = "store"
	RoleScheduler = "scheduler"
	RoleWorker    = "worker"
	RoleGateway   = "gateway"
)

// ClusterFile describes a running cluster.
type ClusterFile struct {
	Format int `json:"format"`
	// Gateways holds the base URL of each gateway.
	Gateways []string `json:"gateways"`
	Nodes    []Node   `json:"nodes"`
}

// Node describes one process of the cluster.
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	PID  int    `json:"pid"`
	// Argv starts the node again, on the same ports, from any directory.
	Argv       []string `json:"argv"`
	DataDir    string   `json:"data_dir"`
	MetricsURL string   `json:"metrics_url"`
	// Address is where the node accepts viewers or other nodes. A worker has none.
	Address string `json:"address,omitempty"`
	LogFile string `json:"log_file"`
}

// ListAddresses returns the addresses of the nodes that have role.
func (c *ClusterFile) ListAddresses(role string) []string {
	var addresses []string
	for _, node := range c.Nodes {
		if node.Role == role {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

// ReadClusterFile returns the description of the cluster that runs in dataDirectory.
func ReadClusterFile(dataDirectory string) (*ClusterFile, error) {
	var cluster ClusterFile
	err := readJSON(filepath.Join(dataDirectory, ClusterFileName), &cluster)
	if err == nil {
		err = checkLocked(dataDirectory) // A copy of the directory has the file too, with the addresses of the original.
	}
	if err != nil {
		return nil, fmt.Errorf("no cluster is running in %s: %w", dataDirectory, err)
	}
	return &cluster, nil
}

func readJSON(path string, value any) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(encoded, value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

// writeJSON replaces the file at path atomically.
func writeJSON(path string, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(encoded, '\n'), 0o644, renameio.WithTempDir(filepath.Dir(path)))
}
