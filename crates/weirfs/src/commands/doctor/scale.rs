//! The kernel's limits that a large cluster meets, and a small one never does.

/// Any node may have connections with any other: a few for the catalog, and several for files, each way.
const SOCKETS_A_NODE: u64 = 16;
/// For a server's tasks and files, and the sockets of a small cluster.
const LEAST_FILES: u64 = 16_384;

/// A setting that must be at least so large.
pub struct Need {
    pub what: &'static str,
    /// As `sysctl` names it.
    pub name: String,
    pub found: u64,
    pub wanted: u64,
    /// What happens otherwise.
    pub harm: &'static str,
}

pub fn wanted_files(nodes: u64) -> u64 {
    LEAST_FILES.max(SOCKETS_A_NODE * nodes)
}

/// `read` gives a setting, if this kernel and namespace have it. `family` is `ipv4` or `ipv6`.
pub fn needs(nodes: u64, family: &str, read: impl Fn(&str) -> Option<u64>) -> Vec<Need> {
    let neighbours = |limit| format!("net.{family}.neigh.default.{limit}");
    let all = [
        (
            "neighbour table",
            neighbours("gc_thresh3"),
            2 * nodes,
            "where the hosts share a subnet, packets to those that do not fit are dropped",
        ),
        (
            "neighbours kept",
            neighbours("gc_thresh2"),
            nodes,
            "the kernel forgets the others after 5 s, and each scan then begins with broadcasts",
        ),
        (
            "queue of connections",
            "net.core.somaxconn".into(),
            nodes.min(4096),
            "when all nodes call a new leader, those that do not fit wait a second or more",
        ),
        (
            "tracked connections",
            "net.netfilter.nf_conntrack_max".into(),
            2 * SOCKETS_A_NODE * nodes,
            "the firewall drops new connections once its table is full",
        ),
    ];
    let need = |(what, name, wanted, harm): (_, String, _, _)| {
        Some(Need { what, found: read(&name)?, name, wanted, harm })
    };
    all.into_iter().filter_map(need).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernels_defaults_do_for_500_nodes_and_not_for_2000() {
        let read = |name: &str| match name {
            "net.ipv4.neigh.default.gc_thresh3" => Some(1024),
            "net.ipv4.neigh.default.gc_thresh2" => Some(512),
            "net.core.somaxconn" => Some(4096),
            _ => None,
        };
        let lacking = |nodes| {
            let short = needs(nodes, "ipv4", read).into_iter().filter(|it| it.found < it.wanted);
            Vec::from_iter(short.map(|it| it.wanted))
        };
        assert_eq!([lacking(500), lacking(2000)], [vec![], vec![4000, 2000]]);
    }
}
