package localrun

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dimora/playhead/internal/launcher"
)

// roleViewers is a load generator.
const roleViewers = "viewers"

// firstNodePort is the port of a machine's first node. Each node has one for its role and the next for its metrics.
const firstNodePort = 7402

// Machine is one line of a layout: HOST ZONE ROLE[@CORES]...
type Machine struct {
	Host, Zone string
	nodes      []*node
	// isLost means that the coordinator no longer waits for the machine.
	isLost bool
}

// Layout lists the machines of a run. The first one coordinates it.
type Layout []*Machine

// ParseLayout reads one Machine from each line of text.
func ParseLayout(text string) (layout Layout, _ error) {
	counts := map[string]int{}
	for index, line := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		} else if len(fields) < 3 || layout.findMachine(fields[0]) != nil {
			return nil, fmt.Errorf("line %d is %.80q, expected a new HOST, its ZONE and one or more roles", index+1, line)
		}
		machine := &Machine{Host: fields[0], Zone: fields[1]}
		for offset, field := range fields[2:] {
			role, cores, _ := strings.Cut(field, "@")
			if !slices.Contains(launcher.Roles, role) && (role != roleViewers || machine.hasRole(role)) {
				return nil, fmt.Errorf("line %d has the role %.80q, expected any of %q, or %s once",
					index+1, role, launcher.Roles, roleViewers)
			}
			machine.nodes = append(machine.nodes,
				&node{machine: machine, role: role, cores: cores, ordinal: counts[role], port: firstNodePort + 2*offset})
			counts[role]++
		}
		layout = append(layout, machine)
	}
	for _, role := range append([]string{roleViewers}, launcher.Roles...) {
		if counts[role] == 0 {
			return nil, fmt.Errorf("no machine has the role %s", role)
		}
	}
	return layout, nil
}

func (l Layout) findMachine(host string) *Machine {
	if index := slices.IndexFunc(l, func(machine *Machine) bool { return machine.Host == host }); index >= 0 {
		return l[index]
	}
	return nil
}

func (l Layout) listNodes(role string) (nodes []*node) {
	for _, machine := range l {
		nodes = append(nodes, machine.listNodes(role)...)
	}
	return nodes
}

func (m *Machine) listNodes(role string) []*node {
	return slices.DeleteFunc(slices.Clone(m.nodes), func(node *node) bool { return node.role != role })
}

func (m *Machine) hasRole(role string) bool { return len(m.listNodes(role)) > 0 }

// formatRoles returns the distinct roles of the machine, such as gateway+viewers.
func (m *Machine) formatRoles() string {
	var roles []string
	for _, node := range m.nodes {
		roles = append(roles, node.role)
	}
	return strings.Join(slices.Compact(slices.Sorted(slices.Values(roles))), "+")
}

// isRequired is false for a machine of workers alone, without which a run continues.
func (m *Machine) isRequired() bool { return m.formatRoles() != launcher.RoleWorker }

func listAddresses(nodes []*node, prefix string) (addresses []string) {
	for _, node := range nodes {
		addresses = append(addresses, prefix+node.formatAddress())
	}
	return addresses
}
