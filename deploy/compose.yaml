# Three servers and a gateway on one machine, for development. From this folder:
#
#     export HUDDLE_PASSWORD=choose-one
#     docker compose up --detach --build
#     docker compose run --rm init          # once, to found the cluster
#     redis-cli -a "$HUDDLE_PASSWORD" SET tea green
#
# The servers use no TLS, and any program on this machine can reach them, whatever the users' rules say.
# docs/operating.md says what was tested.
name: huddle

x-image: &image
  image: huddle
  pull_policy: never

x-server: &server
  <<: *image
  command:
    - server
    - --dir=/var/lib/huddle
    - --coordinators=0=server-0:7401,1=server-1:7401,2=server-2:7401
    - --listen=0.0.0.0:7400
    - --peer-listen=0.0.0.0:7401
    - --http=0.0.0.0:7402
    - --insecure
  networks: [cluster]
  restart: unless-stopped

services:
  server-0:
    <<: *server
    environment: {HUDDLE_ID: 0, HUDDLE_ADVERTISE: "server-0:7400", HUDDLE_PEER_ADVERTISE: "server-0:7401"}
    volumes: ["server-0:/var/lib/huddle"]
  server-1:
    <<: *server
    environment: {HUDDLE_ID: 1, HUDDLE_ADVERTISE: "server-1:7400", HUDDLE_PEER_ADVERTISE: "server-1:7401"}
    volumes: ["server-1:/var/lib/huddle"]
  server-2:
    <<: *server
    environment: {HUDDLE_ID: 2, HUDDLE_ADVERTISE: "server-2:7400", HUDDLE_PEER_ADVERTISE: "server-2:7401"}
    volumes: ["server-2:/var/lib/huddle"]

  gateway:
    <<: *image
    build: {context: .., dockerfile: deploy/Containerfile}
    command:
      - gateway
      - --seeds=server-0:7401,server-1:7401,server-2:7401
      - --cluster-id=any
      - --listen=0.0.0.0:6379
      - --http=0.0.0.0:6480
      - --password-file=/run/secrets/password
    secrets: [password]
    ports: ["127.0.0.1:6379:6379", "127.0.0.1:6480:6480"]
    networks: [cluster, default]
    restart: unless-stopped

  # Its profile keeps `up` from running it: on empty volumes it would found a second cluster.
  init:
    <<: *image
    command: [init, "--seeds=server-0:7401,server-1:7401,server-2:7401"]
    networks: [cluster]
    profiles: [init]

networks:
  cluster: {internal: true}
secrets:
  password: {environment: HUDDLE_PASSWORD}
volumes: {server-0: {}, server-1: {}, server-2: {}}
