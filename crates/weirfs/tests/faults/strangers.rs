//! Callers that do not belong, and members that talk nonsense.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use weir_net::{Lane, Net};
use weir_testkit::{Cluster, PATIENCE, wait_until};

use crate::{busy_trial, conclude, nodes};

/// More than a server's own memory changes by under the night's load.
const BOUNDED_BYTES: u64 = 200 << 20;

fn folder(cluster: &Cluster) -> weir_net::Cluster {
    weir_net::Cluster::load(&cluster.folder()).unwrap()
}

/// Includes frames of many lengths, whose bodies start as the variant numbered by each of `tags` does.
fn nonsense(tags: Range<u8>) -> Vec<Vec<u8>> {
    let mut rng = fastrand::Rng::with_seed(41);
    let mut noise = |length| Vec::from_iter((0..length).map(|_| rng.u8(..)));
    let mut samples = vec![
        b"GET / HTTP/1.1\r\n\r\n".to_vec(),
        vec![0xff; 1 << 20],
        vec![0; 1 << 20],
        // A TLS record that announces a 16 MiB greeting.
        [&[0x16, 3, 1, 0x40, 0, 1, 0xff, 0xff, 0xff][..], &noise(1 << 20)].concat(),
    ];
    for length in [1, 2, 3, 9, 40, 300, 70_000, 1 << 30, u32::MAX] {
        for tag in tags.clone() {
            samples.push([&length.to_le_bytes()[..], &[0x81, tag], &noise(2000)].concat());
        }
    }
    samples
}

#[test]
fn strangers_are_refused_in_bounded_memory() {
    let trial = busy_trial(nodes(3), 41);
    let address = folder(&trial.cluster).nodes[0].address.clone();
    let before = trial.cluster.resident_bytes(0);

    let mut callers: Vec<_> = (0..500).map(|_| TcpStream::connect(&address).unwrap()).collect();
    for sample in nonsense(0..12) {
        let mut caller = TcpStream::connect(&address).unwrap();
        caller.set_write_timeout(Some(Duration::from_millis(100))).unwrap();
        let _ = caller.write_all(&sample);
        callers.push(caller);
    }
    // A member has to get in past them.
    trial.crash(1);
    trial.revive(1);
    assert!(trial.cluster.resident_bytes(0) < before + BOUNDED_BYTES);

    for mut caller in callers {
        caller.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut answer = Vec::new();
        let end = caller.read_to_end(&mut answer).map_err(|error| error.kind());
        assert_ne!(end, Err(std::io::ErrorKind::WouldBlock), "a stranger was never hung up on");
        assert!(answer.len() < 100, "a stranger was told {answer:?}");
    }
    trial.progress();
    conclude(trial);
}

#[test]
fn another_clusters_node_and_commands_are_refused() {
    let trial = busy_trial(nodes(3), 42);
    let (cluster, ours) = (&trial.cluster, folder(&trial.cluster).nodes);
    let free = weir_testkit::Reserved::unused();
    let hosts = [
        format!("--host=n1={}", ours[0].address),
        format!("--host=n2={}", ours[1].address),
        format!("--host=n3={}", free.address),
    ];
    let mut init =
        vec!["init", "--cluster", "other", "--pipeline", "pipeline.toml", "--memory", "32MiB"];
    init.extend(hosts.iter().map(String::as_str));
    cluster.weir(&init).succeeds();

    let _intruder = cluster.spawn_weir(&["node", "--cluster", "other", "--name", "n3"]);
    let log = cluster.folder().join("logs/n1.log");
    wait_until("a logged refusal", || {
        fs::read_to_string(&log).unwrap().contains("refused a connection")
    });
    cluster.weir(&["finish", "--cluster", "other", "ingest", "--failed"]).fails();
    trial.progress();
    assert_eq!(cluster.wait_healthy().nodes[2].pid, Some(cluster.pid(2)));
    conclude(trial);
}

/// The sender holds the secret, and speaks in the name of a member that is down.
#[test]
fn a_peer_that_sends_nonsense_is_dropped_in_bounded_memory() {
    let trial = busy_trial(nodes(4), 43);
    trial.crash(3);
    let before = trial.cluster.resident_bytes(0);
    let folder = folder(&trial.cluster);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let net = Net::new(&folder, Some(folder.nodes[3].id)).unwrap();
        let mut held = Vec::new();
        // On the commands' lane, a low tag alone is no nonsense: it may well be an order to stop.
        // Those from 8 to 12 only ask about a path.
        let admin = [(Lane::Admin, 8..13), (Lane::Admin, 100..112)];
        for (lane, tags) in [(Lane::Catalog, 0..12), (Lane::Data, 0..12)].into_iter().chain(admin) {
            for sample in nonsense(tags) {
                let mut conn = net.dial(folder.nodes[0].id, lane).await.unwrap();
                let send = async { conn.write_all(&sample).await.and(conn.flush().await) };
                let _ = tokio::time::timeout(Duration::from_millis(100), send).await;
                held.push(conn);
            }
        }
        assert!(trial.cluster.resident_bytes(0) < before + BOUNDED_BYTES);
    });
    trial.progress();
    trial.revive(3);
    conclude(trial);
}
