#!/usr/bin/env bash
# Drives a local cluster from an independent OpenADR 3.1 server; see docs/openadr.md.
# Needs curl and jq.
set -euo pipefail

server_program=${1:?usage: openadr-demo.sh VTN, the example server of go-openadr}
rubicell=$(dirname "$0")/../bin/rubicell
base_port=${BASE_PORT:-7400}
server_url=http://127.0.0.1:$((base_port - 1))
directory=$(mktemp -d)
export RUBICELL_CLUSTER=$directory/cluster

stop_processes() {
  jobs -p | xargs -r kill
  "$rubicell" cluster down >/dev/null
  echo "The logs are in $directory"
}

call_server() {
  curl -sS --fail-with-body -X "$1" "$server_url$2" -H "Authorization: Bearer $token" \
    -H 'Content-Type: application/json' ${3:+-d "$3"}
}

# Arguments: target, priority, start as a Unix time, duration, payload type, kW, more members.
format_event() {
  cat <<END
{"programID": "$program_id", "targets": ["$1"], "priority": $2, ${7:-}
 "intervalPeriod": {"start": "$(date -u -d "@$3" +%FT%TZ)", "duration": "$4"},
 "intervals": [{"id": 0, "payloads": [{"type": "$5", "values": [$6]}]}]}
END
}

print_step() {
  sleep 1
  printf '\n%s\n' "$1"
  "$rubicell" "${@:2}"
}

wait_until() {
  for _ in $(seq 120); do
    if "$@" >/dev/null 2>&1; then return; fi
    sleep 1
  done
  echo "timeout after 120 attempts: $*" >&2
  return 1
}

has_capacity() {
  "$rubicell" dispatch regions --json | jq -e '.regions[0].available_count == 2'
}

has_reports() {
  call_server GET /reports | jq -e 'length == 3'
}

# Argument: the instance's number. Sets instance_pid.
start_instance() {
  local listen=127.0.0.1:$((base_port - 1 - $1))
  cat >"$directory/openadr-$1.toml" <<END
server_url = "$server_url"
client_name = "fleet"
client_id = "fleet"
client_secret_file = "secret"
listen = "$listen"
webhook_url = "http://$listen/webhook"

[[program]]
id = "$program_id"
price_per_mwh = 160

[[target]]
name = "north"
region_id = "north"

[[target]]
name = "elm-road"
zone_id = "elm-road"
END
  "$rubicell" openadr "$directory/openadr-$1.toml" 2>"$directory/openadr-$1.log" &
  instance_pid=$!
  wait_until grep -q following "$directory/openadr-$1.log"
}

has_subscriptions() {
  call_server GET /subscriptions | jq -e 'length == 2'
}

kill_dispatch_leader() {
  local leader pid
  leader=$("$rubicell" cluster status | awk '/^dispatch.* leader / {print $1}')
  read -r pid _ <"$(echo "$RUBICELL_CLUSTER"/hosts/*/"$leader"/node.pid)" || true
  kill -KILL "$pid"
}

"$rubicell" cluster init --period-s 5 --base-port "$base_port" --shards 1 --gateways 1 >/dev/null
trap stop_processes EXIT
"$server_program" -addr "${server_url#http://}" -insecure-webhooks \
  -client operator:operator-secret:bl -client fleet:fleet-secret:ven 2>"$directory/vtn.log" &
"$rubicell" cluster up >/dev/null

mkdir "$directory/workload"
cat >"$directory/workload/fleet.csv" <<END
battery_id,region_id,zone_id,max_charge_w,max_discharge_w,capacity_wh,initial_soc_wh,link_rtt_ms
first,north,elm-road,5000,5000,13500,9000,0
second,north,elm-road,5000,5000,13500,9000,0
END
# The simulated fleet runs until this instruction's time. Nothing submits it.
cat >"$directory/workload/instructions.csv" <<END
offset_ms,instruction_id,region_ids,power_w,duration_s,price_per_mwh
900000,last,north,0,1,0
END
"$rubicell" fleet import "$directory/workload/fleet.csv" >/dev/null
"$rubicell" simulate fleet --workload "$directory/workload" --history "$directory/history" \
  >"$directory/fleet.log" 2>&1 &
wait_until has_capacity

token=$(curl -sS --fail-with-body "$server_url/auth/token" \
  -d 'grant_type=client_credentials&client_id=operator&client_secret=operator-secret' | jq -r .access_token)
program_id=$(call_server POST /programs '{"programName": "flexibility"}' | jq -r .id)
call_server POST /vens \
  '{"objectType": "BL_VEN_REQUEST", "clientID": "fleet", "venName": "fleet", "targets": ["north", "elm-road"]}' >/dev/null

echo fleet-secret >"$directory/secret"
start_instance 1
first_pid=$instance_pid
start_instance 2
second_pid=$instance_pid
wait_until has_subscriptions

start=$((($(date +%s) / 3600 + 2) * 3600))
call_server POST /events "$(format_event north 5 $start PT90M DISPATCH_SETPOINT -4)" >/dev/null
print_step "An event asks for 4 kW of export for 90 minutes:" dispatch schedule north

event_id=$(call_server POST /events "$(format_event north 1 $((start + 1800)) PT30M DISPATCH_SETPOINT 2)" | jq -r .id)
print_step "A higher priority imports 2 kW, and then the first event resumes:" dispatch schedule north

kill -KILL "$first_pid"
call_server PUT "/events/$event_id" "$(format_event north 1 $((start + 1800)) PT15M DISPATCH_SETPOINT 3)" >/dev/null
print_step "The first instance is killed, and the operator changes the event to 3 kW for 15 minutes:" dispatch schedule north

start_instance 1
kill -KILL "$second_pid"
kill_dispatch_leader
call_server DELETE "/events/$event_id" >/dev/null
print_step "The other instance and the dispatch leader are killed, and the operator deletes the event:" dispatch schedule north

call_server POST /events "$(format_event elm-road 1 $start PT2H EXPORT_CAPACITY_LIMIT 6)" >/dev/null
print_step "A limit on a zone becomes a restriction:" restriction list

call_server POST /events "$(format_event north 1 $((start + 7200)) PT30M DISPATCH_SETPOINT -900)" >/dev/null
period=$(($(date +%s) / 5 + 2))
call_server POST /events "$(format_event north 1 $((5 * period)) PT10S DISPATCH_SETPOINT -3.6 \
  '"reportDescriptors": [{"payloadType": "USAGE"}, {"payloadType": "BASELINE"}],')" >/dev/null
printf '\n%s\n' "The server gets a refusal of 900 kW, and the usage and baseline of 3.6 kW for 10 s:"
wait_until has_reports
call_server GET /reports | jq -c '.[].resources[0].intervals[0].payloads'
printf '\n%s\n' "The statements of those two periods have this usage, in kWh:"
for number in "$period" $((period + 1)); do
  "$rubicell" statement --period "$number" --json
done | jq -s 'map(.regions[0].energy.metered_j | tonumber) | add / -3600000'
