# The Go client hung on a gateway whose host was unreachable

- **Found by** an independent tester (a model).
- **Symptoms:** with ICMP "host unreachable", `GetSegment` waited for its context while another gateway was ready.
- **Cause:** every failure of the health check but a timeout counted as a drain. The established connection takes that message for a soft error.
- **Fix:** only a refused or closed connection suggests a drain, and only for the 5 s that a drain can last. A firewall that rejects packets also gives "connection refused".
- **Tests:** `TestClientLeavesAnUnreachableGatewayAndWaitsForADrainingOne`.
