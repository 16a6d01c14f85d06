//! Who gets in, over real sockets on loopback.

use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use weir_core::NodeId;
use weir_net::*;

const SERVER: NodeId = NodeId(0);
const CALLER: NodeId = NodeId(1);

fn cluster_in(dir: &Path, encryption: bool) -> Cluster {
    let settings = Settings {
        memory_bytes: 1,
        spill_bytes: 2,
        encryption,
        timeout_ms: 10_000,
        shards: 4,
        prefault: false,
        map_memory: false,
    };
    let node = |id: u16| NodeSpec {
        id: NodeId(id),
        name: format!("n{id}"),
        address: format!("127.0.0.1:{}", id + 1),
        mount: format!("mnt/n{id}").into(),
        data_dir: format!("/data/n{id}").into(),
        rack: None,
    };
    Cluster::create(dir, settings, vec![node(0), node(1)], "# rules\n".into()).unwrap()
}

fn cluster(encryption: bool) -> Cluster {
    cluster_in(tempfile::tempdir().unwrap().path(), encryption)
}

struct Server {
    address: String,
    accepted: mpsc::UnboundedReceiver<(Lane, Option<NodeId>, Conn)>,
    task: tokio::task::JoinHandle<()>,
}

impl Server {
    async fn start(cluster: &Cluster) -> Self {
        let net = Net::new(cluster, Some(SERVER)).unwrap();
        net.learn(SERVER, "127.0.0.1:0");
        let listener = net.listen().await.unwrap();
        let address = listener.address().unwrap().to_string();
        let (accept, accepted) = mpsc::unbounded_channel();
        let handler = move |lane, from, conn| accept.send((lane, from, conn)).unwrap();
        Self { address, accepted, task: tokio::spawn(listener.serve(handler)) }
    }

    fn caller(&self, cluster: &Cluster, me: Option<NodeId>) -> Net {
        let net = Net::new(cluster, me).unwrap();
        net.learn(SERVER, &self.address);
        net
    }
}

#[tokio::test]
async fn only_data_goes_in_plain_and_only_when_asked() {
    for encryption in [true, false] {
        let cluster = cluster(encryption);
        let mut server = Server::start(&cluster).await;
        let net = server.caller(&cluster, Some(CALLER));
        for lane in [Lane::Catalog, Lane::Data, Lane::Admin] {
            let mut near = net.dial(SERVER, lane).await.unwrap();
            write_frame(&mut near, "ping").await.unwrap();
            let (got_lane, from, mut far) = server.accepted.recv().await.unwrap();
            assert_eq!((got_lane, from), (lane, Some(CALLER)));
            assert_eq!(matches!(far, Conn::Plain(_)), lane == Lane::Data && !encryption);
            assert!(far.tcp().nodelay().unwrap());
            write_frame(&mut far, "pong").await.unwrap();
            assert_eq!(read_frame::<String>(&mut far, 16).await.unwrap(), "ping");
            assert_eq!(read_frame::<String>(&mut near, 16).await.unwrap(), "pong");
        }
    }
}

#[tokio::test]
async fn mistaken_callers_are_told_why() {
    let ours = cluster(true);
    let mut server = Server::start(&ours).await;
    let mut unencrypted = ours.clone();
    unencrypted.settings.encryption = false;
    let cases = [
        (server.caller(&cluster(true), Some(CALLER)), SERVER, "this cluster's secret"),
        (server.caller(&unencrypted, Some(CALLER)), SERVER, "disagree about encryption"),
        (server.caller(&ours, None), SERVER, "only nodes"),
        (server.caller(&ours, Some(CALLER)), NodeId(7), "wants node 7"),
    ];
    for (net, node, wanted) in cases {
        net.learn(node, &server.address);
        let error = net.dial(node, Lane::Data).await.unwrap_err();
        assert!(matches!(error, DialError::Rejected { .. }), "{error}");
        assert!(error.to_string().contains(wanted), "{error}");
    }
    assert!(server.accepted.try_recv().is_err());
}

#[tokio::test]
async fn nonsense_and_idlers_do_not_keep_a_node_out() {
    let cluster = cluster(true);
    let mut server = Server::start(&cluster).await;
    for nonsense in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0x16, 3, 3, 0xff, 0xff, 1], &[0xff; 4096]] {
        let mut stranger = TcpStream::connect(&server.address).await.unwrap();
        stranger.write_all(nonsense).await.unwrap();
        // An alert at most, and then the end.
        assert!(stranger.read_to_end(&mut Vec::new()).await.unwrap_or(0) < 16);
    }
    let mut idlers = Vec::new();
    for _ in 0..300 {
        idlers.push(TcpStream::connect(&server.address).await.unwrap());
    }
    server.caller(&cluster, None).dial(SERVER, Lane::Admin).await.unwrap();
    assert_eq!(server.accepted.recv().await.unwrap().0, Lane::Admin);
    assert!(server.accepted.try_recv().is_err());
    assert_eq!(idlers[0].read(&mut [0]).await.unwrap(), 0, "the oldest idler made way");
}

#[tokio::test]
async fn refusals_are_logged_but_cannot_fill_the_log() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let logger = tracing_subscriber::fmt().with_writer(log.reopen().unwrap());
    // Global, since other tests' threads would turn a log line off for a subscriber of this one's.
    logger.with_thread_names(true).init();
    let server = Server::start(&cluster(true)).await;
    for _ in 0..100 {
        let mut stranger = TcpStream::connect(&server.address).await.unwrap();
        stranger.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        let _ = stranger.read_to_end(&mut Vec::new()).await;
    }
    let log = std::fs::read_to_string(log.path()).unwrap();
    let lines: Vec<_> = log.lines().filter(|line| line.contains("refusals_are_logged")).collect();
    assert_eq!(lines.len(), 20, "{log}");
    for line in lines {
        assert!(line.contains("refused a connection from 127.0.0.1:"), "{line}");
        assert!(line.contains("it does not speak weir's protocol"), "{line}");
    }
}

#[tokio::test]
async fn a_closed_port_is_a_refusal() {
    let cluster = cluster(true);
    let server = Server::start(&cluster).await;
    let net = server.caller(&cluster, Some(CALLER));
    server.task.abort();
    server.task.await.unwrap_err();
    assert!(matches!(net.dial(SERVER, Lane::Catalog).await, Err(DialError::Refused(_))));
}

#[tokio::test]
async fn bad_frames_are_errors() {
    let cases: [(&[u8], _); 4] = [
        (&[0xff, 0xff, 0xff, 0xff], ErrorKind::InvalidData),
        (&[5, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0x0f], ErrorKind::InvalidData),
        (&[0, 0, 0, 0x3f, 1], ErrorKind::UnexpectedEof),
        (&[], ErrorKind::UnexpectedEof),
    ];
    for (mut bytes, kind) in cases {
        assert_eq!(read_frame::<String>(&mut bytes, 1 << 30).await.unwrap_err().kind(), kind);
    }
}

#[test]
fn a_folder_can_be_moved_and_an_unknown_format_is_named() {
    let top = tempfile::tempdir().unwrap();
    let made = cluster_in(&top.path().join("a"), true);
    let moved = top.path().canonicalize().unwrap().join("b");
    std::fs::rename(&made.dir, &moved).unwrap();
    let loaded = Cluster::load(&moved).unwrap();
    assert_eq!((loaded.fingerprint(), &loaded.rules), (made.fingerprint(), &made.rules));
    assert_eq!(loaded.nodes[1].mount, moved.join("mnt/n1"));
    assert_eq!(loaded.nodes[1].data_dir, Path::new("/data/n1"));
    assert_eq!(moved.join("secret").metadata().unwrap().permissions().mode() & 0o777, 0o600);

    std::fs::write(moved.join("cluster.toml"), "format = 7\nnovelty = 1\n").unwrap();
    assert!(Cluster::load(&moved).unwrap_err().to_string().contains("format 7"));
    assert!(matches!(Cluster::load(&made.dir), Err(ClusterError::Missing(_))));
}
