# LOAD-8: each route in the Go client retained the frame that carried it

**Found by** the model tester `clients`: `clients/routes-retain-response-buffers.sh`.

**Symptom.** An idle client with 60 routes held 61 MiB.

**Cause.** A decoded route's keys and addresses alias its frame, and the client stored it as it was.

**Fix.** The table copies a route that may be new. `CloneVT` alone failed the test, because it shares strings, so the addresses are copied too. The gateway's own copy has no addresses.

**Test.** `TestLearnedRouteDoesNotAliasItsFrame` fails without the fix. The script now measures 0 MiB. The cost is one copy for each new route.
