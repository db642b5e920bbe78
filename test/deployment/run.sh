#!/bin/bash
# Runs the commands of docs/deployment.md and docs/runbooks.md as they are written, on hosts that each
# have their own network namespace and a private overlay of the root file system.
#
# Needs root, iproute2, curl, jq and the result of "make package". ssh and scp enter a host directly,
# and the script systemctl in this directory stands in for systemd.
set -euo pipefail
cd "$(dirname "$0")/../.."

if [ $$ != 1 ]; then
	scratch=$(mktemp -d)
	trap 'rm -rf "$scratch"' EXIT
	# Every mount, link and process ends with these namespaces.
	scratch=$scratch timeout 15m unshare --mount --net --pid --fork --kill-child --mount-proc bash test/deployment/run.sh
	exit
fi

hosts="workstation m1 m2 m3 m4 m5 m6 v1 v2 v3 v4 v5"

create_host() {
	local host=$1 address=$2 root=$scratch/$1/root
	mkdir -p "$scratch/$host"/{root,upper,work}
	mount -t overlay overlay -o "lowerdir=/,upperdir=$scratch/$host/upper,workdir=$scratch/$host/work" "$root"
	mount --rbind /dev "$root/dev"
	mount -t proc proc "$root/proc"
	mount -t tmpfs tmpfs "$root/root"
	install test/deployment/systemctl "$root/usr/bin/systemctl"
	ip netns add "$host"
	ip link add "to-$host" type veth peer name eth0 netns "$host"
	ip link set "to-$host" master switch up
	ip -n "$host" address add "$address/24" dev eth0
	ip -n "$host" link set eth0 up
	ip -n "$host" link set lo up
	echo "$address $host" >>"$scratch/hosts"
}

ssh() {
	local host=${1#root@}
	shift
	nsenter --net="/run/netns/$host" chroot "$scratch/$host/root" env -i PATH=/usr/sbin:/usr/bin:/sbin:/bin \
		sh -c "cd /root && $*"
}

scp() { ssh "${2%%:*}" "cat > ${2#*:}" <"$1"; }

# run_on_workstation keeps the environment, and works in the workstation's /root.
run_on_workstation() {
	nsenter --net=/run/netns/workstation chroot "$scratch/workstation/root" \
		env --chdir=/root SMALTI_CONFIG="${SMALTI_CONFIG:+/root/smalti-setup/admin.toml}" "$@"
}
smalti() { run_on_workstation smalti "$@"; }
dpkg() { run_on_workstation dpkg "$@"; }
curl() { run_on_workstation curl --silent --show-error --noproxy '*' "$@"; }

# run_section runs the sh blocks under one heading of a page.
run_section() {
	local commands
	commands=$(awk -v heading="## $2" '/^## / { inside = ($0 == heading) } /^```$/ { block = 0 }
		inside && block; /^```sh$/ { block = 1 }' "docs/$1.md")
	echo "=== $1: $2"
	[ -n "$commands" ]
	eval "$commands"
}

run_runbook() {
	run_section runbooks "$1"
	smalti get "$fid" | cmp - docs/photo.jpg
	smalti put docs/photo.jpg
}

mount -t tmpfs tmpfs /run
ip link add switch up type bridge
number=0
for host in $hosts; do create_host "$host" "192.0.2.$((++number))"; done
for host in $hosts; do cp "$scratch/hosts" "$scratch/$host/root/etc/hosts"; done
cp -r --parents dist/smalti_*.deb docs "$scratch/workstation/root/root"
cd "$scratch/workstation/root/root"

run_section deployment Install
run_section deployment Start
run_section deployment "Save a file"
run_section monitoring Profiles
run_section name-index "Add the index"
run_section name-index "Access keys"
read -r -d '' access_key secret_key < <(smalti admin access-key create | cut -d= -f2) || true
smalti gateway --s3-listen 127.0.0.1:8333 2>/dev/null &
send_s3() { curl --fail --retry 10 --retry-connrefused --aws-sigv4 aws:amz:us-east-1:s3 --user "$access_key:$secret_key" -H "x-amz-content-sha256: UNSIGNED-PAYLOAD" "$@"; }
send_s3 -X PUT http://127.0.0.1:8333/photos
send_s3 -T docs/photo.jpg http://127.0.0.1:8333/photos/photo.jpg
run_section name-index "Replace an index node"
for host in m1 m2 m4; do ssh $host 'systemctl stop smalti-index && rm -r /var/lib/smalti/index'; done
sleep 20 # The runbook gives the remaining nodes this long to archive.
run_section name-index "Restore the index"
run_section name-index Audit
send_s3 http://127.0.0.1:8333/photos/photo.jpg | cmp - docs/photo.jpg
run_runbook "Restart or upgrade"
run_runbook "Stop a rack or a zone"
run_runbook "Replace a metadata node's disk"
ssh m3 systemctl stop smalti-metadata
run_runbook "Replace a metadata node"
run_runbook "Add a volume server"
run_runbook "Drain and remove a volume server"
ssh v2 'systemctl stop smalti-volume && rm -r /var/lib/smalti/volume && systemctl start smalti-volume'
run_runbook "Replace a volume server's disk"
run_runbook "Disks are full"
for host in m1 m2 m4; do ssh $host systemctl stop smalti-metadata; done
smalti status | grep "No majority"
run_runbook "Lost majority"
for host in m1 m2 m4; do ssh $host 'systemctl stop smalti-metadata && rm -r /var/lib/smalti/metadata'; done
run_runbook "Rebuild the metadata"
run_section upgrade Finalize
run_runbook "Distribute files"
run_runbook "Renew certificates and tokens"
old_token=$(smalti token admin --valid-for 1h)
smalti status --token "$old_token" >/dev/null
run_runbook "Rotate the token key"
grep retired <(smalti status --token "$old_token" 2>&1)
echo PASS
