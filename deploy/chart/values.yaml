# Built from deploy/Containerfile, and pushed to your registry.
image: ""
# What `huddle init` prints. There are no gateways until it is set.
clusterId: ""
# A Secret with the files of `huddle certs --host RELEASE.NAMESPACE.svc`. It bypasses every user's rules, and any pod of
# its namespace can mount it. So run applications in other namespaces, and give them only ca.pem.
certsSecret: huddle-certs
# A Secret with the keys `clients`, `operator` and `metrics`.
passwordsSecret: huddle-passwords

# Three or more values of this label of nodes. Add zones only at the end, since their order gives the servers' ids.
zoneLabel: topology.kubernetes.io/zone
zones: []

server:
  # Servers that are added later are spares, until `huddle admin add-cell`. Remove only spares.
  perZone: 1
  # It counts only when the cluster is founded. `huddle admin capacity` changes it.
  capacity: 30GB
  # See "Disk space" in docs/sizing.md.
  disk: 120Gi
  storageClass: null
  resources:
    requests: {cpu: 2, memory: 4Gi}
  extraArgs: []

gateway:
  # They are divided among the zones, rounding up. Each reads from its own zone, and clients prefer one in theirs.
  replicas: 3
  # Whether the Redis and HTTP ports speak TLS. Without it, passwords and values cross the network as they are.
  tls: true
  # How long a gateway that is being deleted still takes connections, until every node has stopped sending it any.
  stopDelaySeconds: 10
  resources:
    requests: {cpu: 1, memory: 1Gi}
  extraArgs: []
