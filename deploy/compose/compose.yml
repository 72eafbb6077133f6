# Three replicas and three agents that map and monitor an emulated network. No probe leaves it.
# All share one volume with every credential, which suits a trial only. See docs/tasks/deploy.md.
name: hopfleet

x-role: &role
  image: hopfleet
  pull_policy: never
  init: true
  environment: { HOPFLEET_CONFIG: /etc/fleet.toml }
  configs: [{ source: fleet, target: /etc/fleet.toml }]
  volumes: ["lab:/srv/hopfleet"]
  restart: unless-stopped
  depends_on: { emulator: { condition: service_healthy } }

x-replica: &replica
  <<: *role
  stop_grace_period: 90s # to finish copying a map

services:
  setup:
    <<: *role
    build: ../..
    pull_policy: build
    restart: "no"
    depends_on: {}
    entrypoint: [sh, -ec]
    command:
      - |
        [ -d credentials ] && exit
        hopfleet network generate network --set agents=3 --set prefixes=300
        printf 'name,address\nv000,2001:db8::1\nv001,2001:db8::2\nv002,2001:db8::3\n' >names.csv
        hopfleet credentials credentials --vantages names.csv \
          --host 172.30.66.11 --host 172.30.66.12 --host 172.30.66.13

  emulator:
    <<: *role
    command: emulate network --host 172.30.66.10:7000
    depends_on: { setup: { condition: service_completed_successfully } }
    networks: { default: { ipv4_address: 172.30.66.10 } }
    healthcheck: { test: [CMD, hopfleet, network, log, network], interval: 10s }

  a:
    <<: *replica
    command: coordinator --name a
    volumes: ["lab:/srv/hopfleet", "a:/var/lib/hopfleet"]
    networks: { default: { ipv4_address: 172.30.66.11 } }
    ports: ["127.0.0.1:8400:8400"]
  b:
    <<: *replica
    command: coordinator --name b
    volumes: ["lab:/srv/hopfleet", "b:/var/lib/hopfleet"]
    networks: { default: { ipv4_address: 172.30.66.12 } }
  c:
    <<: *replica
    command: coordinator --name c
    volumes: ["lab:/srv/hopfleet", "c:/var/lib/hopfleet"]
    networks: { default: { ipv4_address: 172.30.66.13 } }

  v000: { <<: *role, command: agent --name v000 }
  v001: { <<: *role, command: agent --name v001 }
  v002: { <<: *role, command: agent --name v002 }

configs:
  fleet: { file: fleet.toml }

volumes: { lab: {}, a: {}, b: {}, c: {} }

networks:
  default: # with fixed addresses, since etcd checks its peers' against their certificate
    ipam: { config: [{ subnet: 172.30.66.0/24, ip_range: 172.30.66.128/25 }] }
