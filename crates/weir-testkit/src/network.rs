//! A network namespace for each node, joined by a bridge, so that links can really be cut.
//!
//! Each namespace is held by a sleeping process of the sandbox, and goes when that does. The
//! machine's own network is never touched. This needs root.

use std::fs;

use crate::{Running, Sandbox, wait_until};

pub struct Network<'a> {
    pub(crate) sandbox: &'a Sandbox,
    pub(crate) namespaces: &'a Namespaces,
}

pub(crate) struct Namespaces {
    /// Holds the bridge. Commands that belong to no node run here, and reach every node.
    hub: Running,
    hosts: Vec<Running>,
}

impl Namespaces {
    pub(crate) fn new(sandbox: &Sandbox, nodes: usize) -> Namespaces {
        let hosts = (0..nodes).map(|_| hold_namespace(sandbox)).collect();
        let namespaces = Namespaces { hub: hold_namespace(sandbox), hosts };
        let network = Network { sandbox, namespaces: &namespaces };
        network.run(None, "ip link add hub up type bridge; ip address add 198.18.0.254/24 dev hub");
        for (node, host) in namespaces.hosts.iter().enumerate() {
            let (pid, address) = (host.pid(), address(node));
            network.run(
                None,
                &format!(
                    "ip link add port{node} type veth peer name eth0 netns {pid}
                     ip link set port{node} master hub up"
                ),
            );
            network.run(
                Some(node),
                &format!(
                    "ip link set lo up; ip link set eth0 up; ip address add {address}/24 dev eth0
                     nft add table ip faults
                     nft 'add chain ip faults in {{ type filter hook input priority 0; }}'
                     nft 'add chain ip faults out {{ type filter hook output priority 0; }}'"
                ),
            );
        }
        namespaces
    }

    /// The arguments that make `nsenter` run a program on a node's network, or on the hub's.
    pub(crate) fn entering(&self, node: Option<usize>) -> [String; 2] {
        let holder = node.map_or(&self.hub, |node| &self.hosts[node]);
        [format!("--net=/proc/{}/ns/net", holder.pid()), "--".to_owned()]
    }
}

pub(crate) fn address(node: usize) -> String {
    format!("198.18.0.{}", node + 1)
}

fn hold_namespace(sandbox: &Sandbox) -> Running {
    let mut command = sandbox.command("unshare");
    command.args(["--net", "sleep", "infinity"]);
    let mut holder = Running::spawn(sandbox, command);
    let (ours, theirs) = ("/proc/self/ns/net", format!("/proc/{}/ns/net", holder.pid()));
    wait_until("a network namespace", || {
        assert!(
            holder.is_running(),
            "this test needs root; scripts/test uses sudo for it: {holder}"
        );
        fs::read_link(&theirs).is_ok_and(|theirs| theirs != fs::read_link(ours).expect("/proc"))
    });
    holder
}

impl Network<'_> {
    #[track_caller]
    fn run(&self, node: Option<usize>, script: &str) -> String {
        let mut command = self.sandbox.command("nsenter");
        command.args(self.namespaces.entering(node)).args(["bash", "-ec", script]);
        Running::spawn(self.sandbox, command).succeeds()
    }

    /// Silently drops every packet from these nodes to those, and none in the other direction.
    #[track_caller]
    pub fn drop_packets(&self, from: &[usize], to: &[usize]) {
        let from: Vec<_> = from.iter().copied().map(address).collect();
        let rule = format!("nft 'add rule ip faults in ip saddr {{ {} }} drop'", from.join(", "));
        for &node in to {
            self.run(Some(node), &rule);
        }
    }

    /// Holds a node's link to a rate such as `1mbit` each way, with 300 ms of buffer. `None` ends that.
    #[track_caller]
    pub fn limit_rate(&self, node: usize, rate: Option<&str>) {
        for (side, device) in [(Some(node), "eth0".to_owned()), (None, format!("port{node}"))] {
            let command = match rate {
                Some(rate) => {
                    format!("add dev {device} root tbf rate {rate} burst 16k latency 300ms")
                }
                None => format!("del dev {device} root"),
            };
            self.run(side, &format!("tc qdisc {command}"));
        }
    }

    /// Has a firewall on `to` answer with a reset whatever `from` sends it.
    #[track_caller]
    pub fn reject_packets(&self, from: usize, to: usize) {
        let rule = format!("ip saddr {} meta l4proto tcp reject with tcp reset", address(from));
        self.run(Some(to), &format!("nft 'add rule ip faults in {rule}'"));
    }

    #[track_caller]
    pub fn partition(&self, one_side: &[usize], other_side: &[usize]) {
        self.drop_packets(one_side, other_side);
        self.drop_packets(other_side, one_side);
    }

    /// Overwrites a byte in one of so many of the packets that a node sends, among those that
    /// carry more than `offset` bytes. Virtual links check no TCP checksum, so the damage arrives.
    #[track_caller]
    pub fn damage_packets(&self, node: usize, offset: u32, one_in: u32) {
        let (least, bit) = (offset + 120, (offset + 32) * 8);
        let rule = format!(
            "nft 'add rule ip faults out oifname eth0 meta l4proto tcp meta length > {least} \
             numgen random mod {one_in} == 0 counter @th,{bit},8 set 0x55'"
        );
        self.run(Some(node), &rule);
    }

    /// How many of a node's packets have been damaged since the network was last healed.
    pub fn damaged_packets(&self, node: usize) -> u64 {
        let rules = self.run(Some(node), "nft list chain ip faults out");
        let count = |rest: &str| rest.split(' ').next()?.parse::<u64>().ok();
        rules.split("counter packets ").skip(1).filter_map(count).sum()
    }

    #[track_caller]
    pub fn heal(&self) {
        for node in 0..self.namespaces.hosts.len() {
            self.run(Some(node), "nft flush table ip faults");
        }
    }
}
