# Clients without a password ended routers and servers

- **Found by** an independent tester (a model).
- **Symptoms.** 9,000 incomplete handshakes of 128 KiB exhausted a router's heap. Pipelined HTTP requests with an `Expect` header exhausted a server's. Idle HTTP connections took the file descriptors that the log needed.
- **Causes.** Handshake packets were outside every budget. Netty's aggregator answered `Expect` itself and left the connection open. Nothing counted HTTP connections, or handshakes on the nodes' own port.
- **Fix.** Long handshakes have their own budget, and the heap bounds their number and retained attributes. An HTTP connection gets one reply. `ConnectionLimiter` closes the oldest HTTP connection or node handshake beyond a share of the heap and of the descriptors.
- **Rejected.** Refusing the newest connection, with which idle sockets would fail `/health`.
- **Left.** Idle connections can still fill a router's 10,000 slots for 10 s at a time.
- **Tests.** `ConnectionMemoryTest`, `HttpLimitsTest`.
- **Cost.** With a small `router_heap`, a burst of connections can get 1040. Speed was not measured.
