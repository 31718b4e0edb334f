package launcher

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/dimora/playhead/internal/freeport"
)

const (
	loopbackHost     = "127.0.0.1"
	logDirectoryName = "logs"
)

// Roles lists each role after those that it depends on. Nodes stop in reverse.
var Roles = []string{RoleStore, RoleScheduler, RoleWorker, RoleGateway}

// planCluster assigns every node its addresses, directories and command line.
func planCluster(config Config, ports *freeport.Allocator) (*ClusterFile, error) {
	cluster := &ClusterFile{Format: clusterFileFormat}
	_, firstPort, _ := parseListenAddress(config.Listen) // allocateGatewayAddress reports an error.
	for port := firstPort; firstPort != 0 && port < firstPort+config.NodeCounts[RoleGateway]; port++ {
		// No other node can get a port that cannot be reserved either. The gateway reports one that is in use.
		_ = ports.ReserveAddress(net.JoinHostPort(loopbackHost, strconv.Itoa(port)))
	}
	for _, role := range Roles {
		for ordinal := range config.NodeCounts[role] {
			node, err := planNode(config, ports, role, ordinal)
			if err != nil {
				return nil, err
			}
			cluster.Nodes = append(cluster.Nodes, node)
		}
	}
	peerArguments := BuildPeerArguments(cluster)
	for offset, node := range cluster.Nodes {
		cluster.Nodes[offset].Argv = slices.Concat(node.Argv, peerArguments[node.Role], config.RoleArguments[node.Role])
		if node.Role == RoleGateway {
			cluster.Gateways = append(cluster.Gateways, formatGatewayURL(node.Address))
		}
	}
	return cluster, nil
}

func planNode(config Config, ports *freeport.Allocator, role string, ordinal int) (Node, error) {
	metricsAddress, err := ports.AllocateAddress(loopbackHost)
	if err != nil {
		return Node{}, err
	}
	name := fmt.Sprintf("%s-%d", role, ordinal)
	node := Node{
		Name: name, Role: role, MetricsURL: "http://" + metricsAddress + "/metrics",
		DataDir: filepath.Join(config.DataDirectory, name),
		LogFile: filepath.Join(config.DataDirectory, logDirectoryName, name+".log"),
		Argv:    []string{config.Executable, role, "--name", name, "--metrics-listen", metricsAddress},
	}
	switch role {
	case RoleWorker:
		return node, nil
	case RoleGateway:
		node.Address, err = allocateGatewayAddress(config.Listen, ports, ordinal)
	default:
		node.Address, err = ports.AllocateAddress(loopbackHost)
	}
	node.Argv = append(node.Argv, "--listen", node.Address)
	if role == RoleStore {
		node.Argv = append(node.Argv, "--data-dir", node.DataDir, "--id", strconv.Itoa(ordinal+1))
	}
	return node, err
}

// allocateGatewayAddress gives gateways consecutive ports from that of listen, or free ports if it is 0.
func allocateGatewayAddress(listen string, ports *freeport.Allocator, ordinal int) (string, error) {
	host, port, err := parseListenAddress(listen)
	if err != nil {
		return "", err
	} else if port == 0 {
		return ports.AllocateAddress(host)
	}
	return net.JoinHostPort(host, strconv.Itoa(port+ordinal)), nil
}

func parseListenAddress(listen string) (host string, port int, _ error) {
	host, portText, splitErr := net.SplitHostPort(listen)
	parsedPort, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil {
		return "", 0, fmt.Errorf("--listen is %q, expected HOST:PORT", listen)
	}
	return host, int(parsedPort), nil
}

func formatGatewayURL(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = loopbackHost
	}
	return "http://" + net.JoinHostPort(host, port)
}

// BuildPeerArguments returns, by role, the flags that name other nodes.
func BuildPeerArguments(cluster *ClusterFile) map[string][]string {
	var peers []string
	for ordinal, address := range cluster.ListAddresses(RoleStore) {
		peers = append(peers, fmt.Sprintf("%d=%s", ordinal+1, address))
	}
	stores := strings.Join(cluster.ListAddresses(RoleStore), ",")
	schedulers := strings.Join(cluster.ListAddresses(RoleScheduler), ",")
	return map[string][]string{
		RoleStore:     {"--peers", strings.Join(peers, ",")},
		RoleScheduler: {"--stores", stores},
		RoleWorker:    {"--stores", stores, "--schedulers", schedulers},
		RoleGateway:   {"--stores", stores, "--schedulers", schedulers},
	}
}
