//! Hosts made of namespaces. Each has its own name, processes, mounts, `/var/tmp` and `/run`, and
//! two networks: `eth0`, which its name leads to, and `ib0`. They share the sandbox's folder.
//! Nothing in them can reach the machine's own network.

use std::fs;
use std::path::{Path, PathBuf};

use weir_testkit::{Running, Sandbox, Signal, wait_until};

use crate::{REPOSITORY, WEIR};

/// Where the user sits. It holds the switches, and runs no server.
pub const LOGIN: &str = "login";

const BOOT: &str = r#"
    umount --all --lazy --no-canonicalize --types "$(findmnt -no FSTYPE | grep ^fuse | paste -sd,),fuse" || true
    mkdir -p "disks/$1"
    mount --bind "disks/$1" /var/tmp
    mount --bind etc-hosts /etc/hosts
    mount -t tmpfs tmpfs /run
    echo "$1" > /proc/sys/kernel/hostname
    ip link set lo up
    echo booted
    while :; do sleep infinity & wait; done"#;

pub struct Site {
    machines: Vec<(String, Running)>,
    pub sandbox: Sandbox,
}

impl Site {
    /// [`LOGIN`], and hosts named `h1`, `h2` and so on.
    pub fn new(hosts: usize) -> Site {
        let sandbox = Sandbox::new(Sandbox::TEST_LIFETIME);
        let names =
            [LOGIN.to_owned()].into_iter().chain((1..=hosts).map(|host| format!("h{host}")));
        let mut site = Site { machines: Vec::new(), sandbox };
        let table =
            names.clone().zip(100..).map(|(name, last)| format!("198.18.0.{last} {name}\n"));
        site.write("etc-hosts", &format!("127.0.0.1 localhost\n{}", table.collect::<String>()));
        for name in names {
            site.boot(name);
        }
        for (device, net) in [("eth0", 18), ("ib0", 19)] {
            // Without an address of its own a bridge borrows a port's, and loses it with that host.
            let switch = format!(
                "ip link add {device} address 02:00:00:00:00:{net} up type bridge
                 ip address add 198.{net}.0.100/24 dev {device}"
            );
            site.on(LOGIN, &switch).succeeds();
            for ((host, machine), last) in site.machines.iter().zip(100..).skip(1) {
                let (port, hub) = (format!("{device}-{host}"), site.machines[0].1.pid());
                let cable = format!(
                    "ip link add {device} netns {} type veth peer name {port} netns {hub}",
                    machine.pid()
                );
                let mut command = site.sandbox.command("nsenter");
                command.arg(format!("--net=/proc/{hub}/ns/net")).args(cable.split(' '));
                Running::spawn(&site.sandbox, command).succeeds();
                site.on(LOGIN, &format!("ip link set {port} master {device} up")).succeeds();
                site.on(
                    host,
                    &format!(
                        "ip link set {device} up; ip address add 198.{net}.0.{last}/24 dev {device}"
                    ),
                )
                .succeeds();
            }
        }
        site
    }

    fn boot(&mut self, name: String) {
        let mut command = self.sandbox.command("unshare");
        command.args(["--net", "--uts", "--pid", "--mount-proc", "--kill-child"]);
        command.args(["bash", "-ec", BOOT, "init", &name]);
        let mut machine = Running::spawn(&self.sandbox, command);
        machine.wait_for_output("booted");
        self.machines.push((name, machine));
    }

    pub fn hosts(&self) -> impl Iterator<Item = &str> {
        self.machines.iter().skip(1).map(|(name, _)| name.as_str())
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.sandbox.root().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap_or_default()
    }

    fn machine(&self, host: &str) -> &Running {
        &self.machines.iter().find(|(name, _)| name == host).expect("a host of this site").1
    }

    /// Runs a line of bash in the shared folder, with weir on the `PATH`.
    pub fn on(&self, host: &str, line: &str) -> Running {
        let (pid, root) = (self.machine(host).pid(), self.sandbox.root());
        let mut command = self.sandbox.command("nsenter");
        for (option, file) in
            [("net", "net"), ("uts", "uts"), ("mount", "mnt"), ("pid", "pid_for_children")]
        {
            command.arg(format!("--{option}=/proc/{pid}/ns/{file}"));
        }
        command.args(["env", "--chdir"]).arg(root).args(["bash", "-eo", "pipefail", "-c", line]);
        let programs = Path::new(WEIR).parent().unwrap().display();
        command
            .env_clear()
            .env("WEIR_SANDBOX", root)
            .env("HOME", root)
            .env("REPOSITORY", REPOSITORY);
        command.env("PATH", format!("{programs}:/usr/bin:/bin:/usr/sbin:/sbin"));
        command.env("SLURM_CONF", self.path("slurm.conf"));
        Running::spawn(&self.sandbox, command)
    }

    /// Ends every process of a host at once.
    pub fn power_off(&self, host: &str) {
        self.machine(host).signal(Signal::KILL);
    }

    /// The mounts and processes of weir's on `host`.
    pub fn remains(&self, host: &str) -> String {
        let look =
            "grep -h ' fuse' /proc/mounts || true; grep -sx 'weir.*' /proc/[0-9]*/comm || true";
        self.on(host, look).succeeds()
    }

    pub fn wait_until_nothing_remains(&self, hosts: &[&str]) {
        for host in hosts {
            wait_until(&format!("weir to leave {host}"), || self.remains(host).is_empty());
        }
    }

    /// Starts an sshd on every host. `ssh` on [`LOGIN`] then reaches them with a key of the site's.
    pub fn with_ssh(self) -> Site {
        let root = self.sandbox.root().display();
        let programs = Path::new(WEIR).parent().unwrap().display();
        self.write(
            "sshd_config",
            &format!(
                "HostKey {root}/host-key\nAuthorizedKeysFile {root}/user-key.pub\nStrictModes no\nPidFile none\n\
                 PasswordAuthentication no\nUsePAM yes\nSetEnv HOME={root} PATH={programs}:/usr/bin:/bin\n"
            ),
        );
        self.write("ssh_config", &format!("IdentityFile {root}/user-key\nIdentitiesOnly yes\nUserKnownHostsFile {root}/known\n"));
        // As on many real hosts, logging in prints something.
        self.write(".bashrc", "printf 'Welcome {to} the cluster'\n");
        let keys = "ssh-keygen -qt ed25519 -N '' -f host-key; ssh-keygen -qt ed25519 -N '' -f user-key
                    echo \"* $(cat host-key.pub)\" > known; mount --bind ssh_config /etc/ssh/ssh_config";
        self.on(LOGIN, keys).succeeds();
        for host in self.hosts() {
            self.on(host, "mkdir /run/sshd; /usr/sbin/sshd -f $PWD/sshd_config -E $PWD/sshd.log")
                .succeeds();
        }
        for host in self.hosts() {
            wait_until("sshd", || {
                self.on(LOGIN, &format!("ssh {host} true")).wait().status.success()
            });
        }
        self
    }

    /// Starts Slurm's controller on [`LOGIN`], and its daemon on every host.
    pub fn with_slurm(self) -> Site {
        let (root, hosts) = (self.sandbox.root().display(), self.hosts().count());
        self.write(
            "slurm.conf",
            &format!(
                "ClusterName=test\nSlurmctldHost={LOGIN}\nAuthInfo=socket={root}/munge.socket\n\
                 StateSaveLocation=/run/state\nSlurmdSpoolDir=/run/spool\nSlurmctldLogFile={root}/slurmctld.log\n\
                 SlurmdLogFile={root}/slurmd-%n.log\nProctrackType=proctrack/linuxproc\nMpiDefault=none\n\
                 SelectType=select/cons_tres\nSelectTypeParameters=CR_CPU\nSlurmdParameters=config_overrides\n\
                 SchedulerParameters=batch_sched_delay=0,sched_interval=1,bf_interval=1\nMailProg=/bin/true\n\
                 TopologyPlugin=topology/tree\n\
                 NodeName=h[1-{hosts}] CPUs=4\nPartitionName=all Nodes=ALL Default=YES\n"
            ),
        );
        let switch = |host| format!("SwitchName=s{host} Nodes=h{host}\n");
        let switches: String = (1..=hosts).map(switch).collect();
        self.write("topology.conf", &format!("{switches}SwitchName=top Switches=s[1-{hosts}]\n"));
        let controller = "mungekey --keyfile munge.key
            munged --force --key-file $PWD/munge.key --socket $PWD/munge.socket --pid-file /run/munge.pid \
                --log-file $PWD/munge.log --seed-file /run/munge.seed
            slurmctld";
        self.on(LOGIN, controller).succeeds();
        for host in self.hosts() {
            self.on(host, "slurmd").succeeds();
        }
        let idle = format!("{hosts} idle\n");
        wait_until("Slurm's hosts", || {
            self.on(LOGIN, "sinfo --noheader --format='%D %t'").wait().stdout == idle
        });
        self
    }
}
