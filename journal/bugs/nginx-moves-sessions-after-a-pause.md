# nginx moves some sessions after a pause of all gateways (open)

- **Found by** a model, with `deploy/nginx.conf` in front of six stub gateways, and 300 sessions that state demand every 2 s.
- **Symptom:** pauses of 1, 1.5, 2 and 2 s sent a request of 0, 15, 16 and 89 sessions to another gateway, and the hash then returned them.
  The sessions of two silent gateways did spread over all four others, with 44 to 64 requests each, and none waited over 1.4 s.
- **Cause:** nginx counts a read timeout of 1.3 s as a failure without comparing gateways. It marks them, and tries them again, one at a time.
- **Why it is open:** a timeout above 2 s would leave no time for a move within 3 s. A subrequest that checks health before each request would double the gateways' requests. Neither was built.
