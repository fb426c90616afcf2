"""Builds hosts, guests and a hoptrace cluster in private network namespaces.

run_main() re-executes the script in new network, mount and PID namespaces, so every process and interface ends with it.
A script that needs kernel Geneve or Open vSwitch boots the kernel in $HOPTRACE_KERNEL_ROOT/boot under QEMU if that
variable is set, as internal/lab/realnet/ovntest does.
"""
import glob
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
import traceback

BUG, CORRECT, HARNESS_ERROR = 1, 0, 2
IS_CONTROL = "--control" in sys.argv
LIBRARY_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
STAGE_VARIABLE = "TESTBED_STAGE"
EXIT_TEXT = "testbed exit status "
MODULES = ("virtio_pci 9pnet_virtio 9p overlay veth tun bridge geneve vxlan vport-geneve sch_ingress sch_tbf sch_netem sch_fq_codel sch_htb 8021q macvlan cls_bpf cls_u32 act_mirred "
           "crc32c nf_tables nft_ct nft_nat nft_chain_nat nft_numgen").split()
INIT_SCRIPT = """#!/busybox sh
for module in {modules}; do /busybox insmod /$module; done
/busybox mkdir /lower /upper /work /host
/busybox mount -t 9p -o trans=virtio,version=9p2000.L,msize=524288,cache=loose,ro host /lower
/busybox mount -t overlay -o lowerdir=/lower,upperdir=/upper,workdir=/work overlay /host
/busybox mount -t proc proc /host/proc
/busybox mount -t sysfs sysfs /host/sys
/busybox mount -t devtmpfs devtmpfs /host/dev
/busybox mount -t tmpfs tmpfs /host/run
export PATH=/usr/sbin:/usr/bin:/sbin:/bin HOME=/run GOMAXPROCS=1
/busybox chroot /host /usr/bin/env {command}
echo "{exit_text}$?"
/busybox poweroff -f
"""


def log(*values):
    print(time.strftime("%H:%M:%S"), *values, flush=True)


def boot_virtual_machine(kernel_root, directory):
    """Runs this script under the newest kernel in kernel_root, and returns its exit status."""
    kernel = max(glob.glob(kernel_root + "/boot/vmlinuz-*"), key=lambda path: [int(n) for n in re.findall(r"\d+", os.path.basename(path))])
    dependencies = subprocess.check_output(["modprobe", "--dirname", kernel_root, "--set-version", kernel.split("vmlinuz-")[1], "--show-depends", "--all", *MODULES], text=True)
    paths = list(dict.fromkeys(line.split()[1] for line in dependencies.splitlines() if line.startswith("insmod")))
    for path in [shutil.which("busybox"), *paths]:
        shutil.copy(path, directory)
    command = [STAGE_VARIABLE + "=machine", "HOPTRACE_BIN=" + os.path.abspath(os.environ["HOPTRACE_BIN"]), sys.executable, "-B", os.path.abspath(sys.argv[0]), *sys.argv[1:]]
    with open(directory + "/init", "w") as file:
        file.write(INIT_SCRIPT.format(modules=" ".join(map(os.path.basename, paths)), command=shlex.join(command), exit_text=EXIT_TEXT))
    os.chmod(directory + "/init", 0o700)
    subprocess.check_call("ls | grep -v '^initrd$' | cpio --quiet --create --format=newc >initrd", shell=True, cwd=directory)
    machine = subprocess.Popen([
        "timeout", "1500", "qemu-system-x86_64", "-accel", "tcg", "-cpu", "max,erms=off,fsrm=off,la57=off", "-smp", "2", "-m", "3072", "-nodefaults",
        "-display", "none", "-serial", "stdio", "-no-reboot", "-kernel", kernel, "-initrd", directory + "/initrd",
        "-append", "console=ttyS0 loglevel=0 rootfstype=tmpfs panic=-1 mitigations=off init_on_alloc=0 tsc=reliable",
        "-virtfs", "local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap"],
        stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
    try:
        for line in machine.stdout:
            if line.startswith(EXIT_TEXT):
                return int(line[len(EXIT_TEXT):])
            print(line.rstrip(), flush=True)
        print("HARNESS ERROR: the virtual machine stopped without an exit status")
        return HARNESS_ERROR
    finally:
        machine.terminate()
        machine.wait()


def run_main(main, needs_geneve=False):
    """Calls main(testbed), which returns an exit status and a summary line, and exits."""
    stage = os.environ.get(STAGE_VARIABLE)
    try:
        if stage is None and needs_geneve and os.environ.get("HOPTRACE_KERNEL_ROOT"):
            with tempfile.TemporaryDirectory() as directory:
                sys.exit(boot_virtual_machine(os.environ["HOPTRACE_KERNEL_ROOT"], directory))
        if stage is None:
            os.environ[STAGE_VARIABLE] = "namespace"
            os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child", sys.executable, "-B", *sys.argv])
        if stage == "namespace":
            subprocess.check_call(["mount", "-t", "tmpfs", "tmpfs", "/run"])
        testbed = Testbed(tempfile.mkdtemp(dir="/run"))
        if needs_geneve:
            testbed.run("ip link add probe0 type geneve external && ip link del probe0 || "
                        "{ echo the kernel has no Geneve driver: set HOPTRACE_KERNEL_ROOT as .ci/run does; exit 1; }")
        try:
            status, summary = main(testbed)
        except Exception:
            testbed.print_logs()
            raise
    except Exception as error:
        traceback.print_exc()
        status, summary = HARNESS_ERROR, str(error).strip().replace("\n", " ")[-300:]
    print({BUG: "BUG", CORRECT: "OK", HARNESS_ERROR: "HARNESS ERROR"}[status] + ": " + summary, flush=True)
    os._exit(status)


def wait_until(description, condition, timeout=240):
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout} s while waiting until {description}")
        time.sleep(0.3)
    return result


def get_forward(trace):
    return (trace["verdict"].get("directions") or [{}])[0]


def get_sites(trace):
    return get_forward(trace).get("loss_sites", [])


def describe_trace(trace):
    verdict, forward = trace["verdict"], get_forward(trace)
    return f"{verdict['outcome']} {verdict.get('reason', '').replace('inconclusive_reason_unspecified', '')} (marked {forward.get('marked_count', 0)}, delivered {forward.get('delivered_count', 0)}, " \
           f"lost {forward.get('lost_count', 0)}): {trace.get('summary')}"


def normalize_keys(value):
    if isinstance(value, dict):
        return {re.sub("[A-Z]", lambda match: "_" + match[0].lower(), key): normalize_keys(item) for key, item in value.items()}
    return [normalize_keys(item) for item in value] if isinstance(value, list) else value


class Testbed:
    """The controller and the collector run in the script's own namespace, and reach each agent over a management link."""

    def __init__(self, directory):
        self.directory, self.agent_addresses, self.agents, self.switch_daemons = directory, {}, {}, {}
        self.environment = dict(os.environ, PATH=os.path.abspath(os.environ["HOPTRACE_BIN"]) + ":" + os.environ["PATH"], TMPDIR=directory,
                                HOPTRACE_SERVER="127.0.0.1:7443", HOPTRACE_CA_FILE=directory + "/ca/ca.pem")
        os.chdir(directory)
        self.run("ip link set lo up")

    def build_arguments(self, command, namespace):
        return (["nsenter", "--net=/run/netns/" + namespace] if namespace else []) + ["sh", "-ec", command]

    def run(self, command, namespace=None, check=True):
        result = subprocess.run(self.build_arguments(command, namespace), env=self.environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if check and result.returncode:
            raise RuntimeError(f"{command!r} exited with status {result.returncode}: {result.stdout}")
        return result.stdout.strip()

    def run_ip(self, namespace, *commands):
        self.run("ip -batch - <<'END'\n" + "\n".join(commands) + "\nEND", namespace)

    def start(self, name, command, namespace=None):
        return subprocess.Popen(self.build_arguments("exec " + command, namespace), env=self.environment, stdout=open(name + ".log", "w"), stderr=subprocess.STDOUT)

    def write_file(self, name, content):
        with open(name + ".new", "w") as file:
            file.write(content)
        os.rename(name + ".new", name)

    def read_file(self, name):
        with open(name) as file:
            return file.read()

    def print_logs(self):
        for path in sorted(set(glob.glob("*.log")) - set(glob.glob("receiver-*"))):
            print(f"--- {path}\n{self.read_file(path)[-700:]}")

    def start_cluster(self):
        self.run("hoptrace certs init --ca-directory ca\n"
                 "hoptrace certs issue --ca-directory ca --name ctl --output-directory ctl --role controller --host 127.0.0.1\n"
                 "hoptrace certs issue --ca-directory ca --name col --output-directory col --role collector")
        self.environment["HOPTRACE_TOKEN"] = self.run("hoptrace token create --token-file tokens --name operator --role admin 2>/dev/null")
        self.start("controller", "hoptrace controller --certificate-directory ctl --data-directory data --token-file tokens --api-address 127.0.0.1:7443 "
                   "--store-address 127.0.0.1:7379 --peer-listen-address 127.0.0.1:7380 --initial-cluster ctl=127.0.0.1:7380")
        self.start("collector", "hoptrace collector --certificate-directory col --store-endpoints 127.0.0.1:7379 --listen-address 127.0.0.1:7445 "
                   "--advertise-address 127.0.0.1:7445")

    def add_namespace(self, name):
        self.run(f"ip netns add {name}; ip -n {name} link set lo up")

    def add_host(self, name):
        number = len(self.agent_addresses) + 1
        self.add_namespace(name)
        self.run_ip(None, f"link add to-{name} type veth peer name mgmt netns {name}", f"address add 172.31.{number}.1/24 dev to-{name}", f"link set to-{name} up")
        self.run_ip(name, f"address add 172.31.{number}.2/24 dev mgmt", "link set mgmt up")
        self.run(f"hoptrace certs issue --ca-directory ca --name {name} --output-directory certificates-{name} --role agent")
        self.agent_addresses[name] = f"172.31.{number}.2:7444"

    def add_guest(self, name, host, interface, address, number):
        """Connects a guest with the Ethernet address 02:00:00:00:00:<number> to interface of host."""
        self.add_namespace(name)
        self.run_ip(host, f"link add {interface} up type veth peer name eth0 address 02:00:00:00:00:{number:02x} netns {name}")
        self.run_ip(name, f"address add {address} dev eth0", "link set eth0 up")

    def start_agent(self, name, arguments):
        self.agents[name] = self.start("agent-" + name, f"hoptrace agent linux --switch-id {name} --certificate-directory certificates-{name} "
                                       f"--listen-address :7444 --underlay-interface eth0 {arguments}", name)

    def start_static_agent(self, name, peers, ports, arguments=""):
        self.write_file(name + ".peers", "".join(line + "\n" for line in peers))
        self.write_file(name + ".ports", "".join(line + "\n" for line in ports))
        self.start_agent(name, f"--peers-file {name}.peers --ports-file {name}.ports {arguments}")

    def wait_for_agents(self):
        for name, agent in self.agents.items():
            wait_until(f"agent {name} serves", lambda: agent.poll() is not None or "serving collectors" in self.read_file(f"agent-{name}.log"))
            if agent.poll() is not None:
                raise RuntimeError(f"agent {name} exited: {self.read_file(f'agent-{name}.log')}")

    def import_inventory(self, nics, **network_fields):
        """nics maps each VM to its switch ID and its addresses."""
        entries = [{"kind": "switch", "id": name, "agent_address": address} for name, address in self.agent_addresses.items()]
        entries.append({"kind": "network", "id": "net-1", "tenant": "acme", **network_fields})
        entries += [{"kind": "nic", "vm": vm, "name": "eth0", "switch_id": host, "network_id": "net-1", "addresses": addresses} for vm, (host, *addresses) in nics.items()]
        self.write_file("inventory.jsonl", "".join(json.dumps(entry) + "\n" for entry in entries))
        self.run("hoptrace inventory import inventory.jsonl --allow-removal --retry-timeout 120s")

    def start_sender(self, guest, source_port, destination, destination_port, size=100, rate=50, segment_size=0):
        return self.start(f"sender-{guest}-{source_port}", f"{sys.executable} -BS {LIBRARY_DIRECTORY}/traffic.py send {source_port} {destination} {destination_port} {size} {rate} {segment_size}", guest)

    def start_receiver(self, guest, port):
        self.start(f"receiver-{guest}-{port}", f"{sys.executable} -BS {LIBRARY_DIRECTORY}/traffic.py receive {port}", guest)
        wait_until("the receiver listens", lambda: self.read_file(f"receiver-{guest}-{port}.log"))

    def get_received(self, guest, port):
        """Returns the sequence numbers that the receiver has got."""
        return [int(line) for line in self.read_file(f"receiver-{guest}-{port}.log").split("\n")[1:-1]]

    def submit_trace(self, vm, flow, arguments="--packet-cap 100 --direction forward --window 15s --deadline 60s"):
        return json.loads(self.run(f"hoptrace trace --vm {vm} --flow '{flow}' {arguments} --retry-timeout 120s --no-wait -o json 2>/dev/null"))["id"]

    def wait_for_verdict(self, trace_id):
        trace = normalize_keys(json.loads(self.run(f"hoptrace watch {trace_id} --retry-timeout 120s -o json 2>/dev/null", check=False)))
        log(describe_trace(trace))
        return trace

    def run_trace(self, *arguments):
        return self.wait_for_verdict(self.submit_trace(*arguments))

    def add_bridge_host(self, name, guest_count):
        """Adds a host whose bridge br0 has the ports tapN of the guests vmN, with the addresses 10.0.0.N."""
        self.add_host(name)
        self.run_ip(name, "link add eth0 up type veth peer name uplink", "link set uplink up", "link add br0 up type bridge")
        for number in range(1, guest_count + 1):
            self.add_guest(f"vm{number}", name, f"tap{number}", f"10.0.0.{number}/24", number)
            self.run_ip(name, f"link set tap{number} master br0")

    def start_ovn_databases(self):
        for name in ("nb", "sb"):
            self.run(f"ovsdb-tool create {name}.db /usr/share/ovn/ovn-{name}.ovsschema")
        self.environment.update({name: self.directory for name in ("OVS_RUNDIR", "OVS_LOGDIR", "OVN_RUNDIR", "OVN_LOGDIR")},
                                OVN_NB_DB=f"unix:{self.directory}/nb.sock", OVN_SB_DB=f"unix:{self.directory}/sb.sock")
        for name in ("nb", "sb"):
            self.start(name, f"ovsdb-server {name}.db --remote=punix:{self.directory}/{name}.sock -vsyslog:off")
        self.start("northd", "ovn-northd -vsyslog:off")
        wait_until("the databases listen", lambda: os.path.exists("nb.sock") and os.path.exists("sb.sock"))

    def format_ovs_environment(self, host):
        return "env " + " ".join(f"{name}={self.directory}/{host}" for name in ("OVS_RUNDIR", "OVS_LOGDIR", "OVS_DBDIR", "OVS_SYSCONFDIR", "OVN_RUNDIR", "OVN_LOGDIR"))

    def run_ovs(self, host, command):
        return self.run(f"{self.format_ovs_environment(host)} {command}", host)

    def start_chassis(self, host, tunnel_address):
        # Open vSwitch may start no handler thread in the first 11 s after the boot.
        wait_until("the uptime is 11 s", lambda: float(self.read_file("/proc/uptime").split()[0]) > 11)
        os.mkdir(host)
        prefix, directory = self.format_ovs_environment(host), f"{self.directory}/{host}"
        self.run_ovs(host, f"ovsdb-tool create {directory}/conf.db")
        self.start("ovsdb-" + host, f"{prefix} ovsdb-server {directory}/conf.db --remote=punix:{directory}/db.sock -vsyslog:off", host)
        self.switch_daemons[host] = self.start("vswitchd-" + host, f"{prefix} ovs-vswitchd --pidfile -vsyslog:off", host)
        self.run_ovs(host, f"ovs-vsctl --retry --timeout=180 init -- set open . external_ids:system-id={host} external_ids:ovn-remote=$OVN_SB_DB "
                     f"external_ids:ovn-encap-type=geneve external_ids:ovn-encap-ip={tunnel_address} -- add-br br-int -- set bridge br-int fail_mode=secure")
        self.start("ovn-controller-" + host, f"{prefix} ovn-controller unix:{directory}/db.sock -vsyslog:off", host)
        self.start_agent(host, f"--ovn --run-directory {directory}")

    def add_ovn_guest(self, name, host, logical_switch, address, number):
        self.add_guest(name, host, f"tap{number}", address + "/24", number)
        self.run_ovs(host, f"ovs-vsctl --timeout=180 add-port br-int tap{number} -- set interface tap{number} external_ids:iface-id={name}")
        self.run(f"ovn-nbctl --may-exist ls-add {logical_switch} -- lsp-add {logical_switch} {name} -- lsp-set-addresses {name} '02:00:00:00:00:{number:02x} {address}'")

    def import_ovn(self):
        for host, address in self.agent_addresses.items():
            self.run(f"ovn-sbctl --timeout=180 wait-until chassis {host} -- set chassis {host} external_ids:hoptrace-agent-address='\"{address}\"'")
        self.run("ovn-nbctl --timeout=180 --wait=hv sync")
        log(self.run("hoptrace inventory import-ovn $OVN_SB_DB --allow-removal --retry-timeout 120s"))

    def add_routed_hosts(self, names, guest_count=2, mtu=1600):
        """Connects host number N, at 192.0.2.N, to the bridge "fabric". The first guest_count have the guest vmN at 10.0.N.2.

        Each host routes the other guests through the external-mode Geneve interface geneve0, in network 7.
        """
        self.add_namespace("fabric")
        self.run_ip("fabric", "link add fabric up type bridge")
        hosts = list(enumerate(names, 1))
        for number, name in hosts:
            self.add_host(name)
            self.run_ip("fabric", f"link add {name} mtu {mtu} up master fabric type veth peer name eth0 mtu {mtu} address 02:00:00:00:02:{number:02x} netns {name}")
            self.run("echo 1 >/proc/sys/net/ipv4/ip_forward", name)
            commands = [f"address add 192.0.2.{number}/24 dev eth0", "link set eth0 up", f"link add geneve0 address 02:00:00:00:01:{number:02x} mtu 1500 up type geneve external"]
            for other in set(range(1, guest_count + 1)) - {number}:
                commands += [f"neighbor add 169.254.0.{other} lladdr 02:00:00:00:01:{other:02x} dev geneve0",
                             f"route add 10.0.{other}.0/24 encap ip id 7 dst 192.0.2.{other} via 169.254.0.{other} dev geneve0 onlink"]
            if number <= guest_count:
                self.add_guest(f"vm{number}", name, "tap0", f"10.0.{number}.2/24", number)
                self.run_ip(f"vm{number}", f"route add default via 10.0.{number}.1")
                commands.append(f"address add 10.0.{number}.1/24 dev tap0")
            self.run_ip(name, *commands)
            self.start_static_agent(name, [f"192.0.2.{other} {peer}" for other, peer in hosts if other != number], [f"tap0 vm{number}/eth0 7"] * (number <= guest_count))

    def add_router_host(self, name, agent_arguments=""):
        """Adds a host that routes between the guests vm1 and vm2, at 10.0.N.2 and fd00:N::2, and starts its agent."""
        self.add_host(name)
        self.run_ip(name, "link add eth0 up type veth peer name uplink", "link set uplink up")
        self.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0", name)
        for number in (1, 2):
            self.add_guest(f"vm{number}", name, f"tap{number}", f"10.0.{number}.2/24", number)
            self.run_ip(name, f"address add 10.0.{number}.1/24 dev tap{number}", f"address add fd00:{number}::1/64 dev tap{number} nodad")
            self.run_ip(f"vm{number}", f"address add fd00:{number}::2/64 dev eth0 nodad", f"route add default via 10.0.{number}.1", f"route add ::/0 via fd00:{number}::1")
        self.start_static_agent(name, ["192.0.2.2 hv2"], [f"tap{number} vm{number}/eth0 7" for number in (1, 2)], "--nftables " + agent_arguments)
        self.wait_for_agents()
        self.import_inventory({f"vm{number}": (name, f"10.0.{number}.2", f"fd00:{number}::2") for number in (1, 2)})
