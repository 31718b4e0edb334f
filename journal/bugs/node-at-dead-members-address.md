# A node at a dead member's address made that member count as healthy

- **Found by** an independent tester (a model) of the operator's tools. 97a6821 has it too.
- **Symptom:** node 3 died, and its successor kept the address but got ID 4. Status showed four healthy members and a fault tolerance of 1,
  while 20 of 100 segments could not survive one more loss. `store remove 3` named the process of node 4.
- **Cause:** a member without a connection got the one at its recorded address, whichever node answered there.
- **Fix:** the member is unreachable if the last state from that address has another ID.
- **Cost:** none.
- **Test:** `TestNodeAtTheAddressOfADeadMemberDoesNotCountAsThatMember`.
