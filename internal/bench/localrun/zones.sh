#!/bin/sh
# Usage: zones.sh GENERATOR_COUNT COMMAND...
# In new network and mount namespaces, joins three zones to a bridge, and runs COMMAND in each of them,
# and on the bridge for each generator.
set -eu
generator_count=$1
shift
mount -t tmpfs none /run
# All viewers have one address, whose ports their cancelled requests would otherwise leave in TIME_WAIT.
echo 1 >/proc/sys/net/ipv4/tcp_tw_reuse
ip link set lo up
ip link add zones up mtu 9000 type bridge
ip address add 10.0.0.100/24 dev zones
for zone in 1 2 3; do
  ip netns add "zone$zone"
  ip link add "zone$zone" up mtu 9000 master zones type veth peer name eth0 mtu 9000 netns "zone$zone"
  printf '%s\n' "link set lo up" "link set eth0 up" "address add 10.0.0.$zone/24 dev eth0" | nsenter "--net=/run/netns/zone$zone" ip -batch -
  nsenter "--net=/run/netns/zone$zone" "$@" "--host=10.0.0.$zone" &
done
for number in $(seq 101 $((99 + generator_count))); do
  "$@" "--host=10.0.0.$number" &
done
"$@" --host=10.0.0.100
