use std::collections::BTreeMap;

use tokio::io::AsyncReadExt;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::task::JoinHandle;
use weir_net::{Cluster, Settings};

use super::*;

const ME: NodeId = NodeId(0);
const PEER: NodeId = NodeId(1);

/// Real links, and a peer that the test plays by hand.
struct Rig {
    links: Arc<Links>,
    inputs: UnboundedReceiver<Input>,
    /// From the peer, which has said where it listens.
    conn: Conn,
    peer_port: JoinHandle<()>,
    calls_to_peer: UnboundedReceiver<Conn>,
}

async fn listen(
    cluster: &Cluster,
    node: NodeId,
    accept: impl FnOnce(Net) -> Box<dyn Fn(Conn) + Send + Sync>,
) -> (Net, JoinHandle<()>) {
    let net = Net::new(cluster, Some(node)).unwrap();
    net.learn(node, "127.0.0.1:0");
    let listener = net.listen().await.unwrap();
    net.learn(node, &listener.address().unwrap().to_string());
    let accept = accept(net.clone());
    (net, tokio::spawn(listener.serve(move |_, _, conn| accept(conn))))
}

async fn rig() -> Rig {
    let dir = tempfile::tempdir().unwrap();
    let settings = Settings {
        memory_bytes: 0,
        spill_bytes: 0,
        encryption: true,
        timeout_ms: 9000,
        shards: 1,
        prefault: false,
        map_memory: false,
    };
    let cluster = Cluster::create(dir.path(), settings, Vec::new(), String::new()).unwrap();
    let ((tell, inputs), (called, calls_to_peer)) = (unbounded_channel(), unbounded_channel());
    let mut made = None;
    let (me, _) = listen(&cluster, ME, |net| {
        let links =
            Links::new(net, Lane::Catalog, Tasks::new(), move |input| drop(tell.send(input)));
        made = Some(links.clone());
        Box::new(move |conn| links.accept(PEER, conn))
    })
    .await;
    let (peer, peer_port) =
        listen(&cluster, PEER, |_| Box::new(move |conn| drop(called.send(conn)))).await;
    peer.learn(ME, &me.address(ME).unwrap());
    let mut conn = peer.dial(ME, Lane::Catalog).await.unwrap();
    write_frame(&mut conn, &peer.address(PEER).unwrap()).await.unwrap();
    Rig { links: made.unwrap(), inputs, conn, peer_port, calls_to_peer }
}

#[tokio::test]
async fn a_crash_is_noticed_though_the_dying_server_takes_one_more_call() {
    let Rig { mut inputs, conn, peer_port, mut calls_to_peer, .. } = rig().await;
    drop(conn);
    assert!(matches!(inputs.recv().await, Some(Input::LinkBroke(PEER))));
    let last_call = calls_to_peer.recv().await.unwrap();
    peer_port.abort();
    peer_port.await.unwrap_err();
    let died = clock::steady();
    drop(last_call);
    assert!(matches!(inputs.recv().await, Some(Input::LinkBroke(PEER))));
    let refused = inputs.recv().await;
    assert!(matches!(refused, Some(Input::Refused { node: PEER, dialled }) if dialled >= died));
}

#[tokio::test]
async fn an_answer_goes_back_on_the_callers_connection() {
    let mut rig = rig().await;
    write_frame(&mut rig.conn, &(BTreeMap::from([("Genesis", "Founded")]), 0)).await.unwrap();
    let Some(Input::Message { from: PEER, message }) = rig.inputs.recv().await else { panic!() };
    rig.links.send(PEER, &message);
    read_frame::<Message>(&mut rig.conn, 100).await.unwrap();
    assert!(rig.calls_to_peer.try_recv().is_err());
}

#[tokio::test]
async fn nonsense_or_an_absurd_length_closes_only_that_connection() {
    for nonsense in [&[0xff; 4][..], &[3, 0, 0, 0, 9, 9, 9]] {
        let mut rig = rig().await;
        rig.conn.write_all(nonsense).await.unwrap();
        rig.conn.flush().await.unwrap();
        rig.conn.read_u8().await.unwrap_err();
        assert!(matches!(rig.inputs.recv().await, Some(Input::LinkBroke(PEER))));
        rig.calls_to_peer.recv().await.unwrap();
    }
}

#[test]
fn a_snapshot_is_not_dropped_for_the_message_behind_it_but_a_backlog_is() {
    let (snapshot, mut queue) = ("s".repeat(MAX_QUEUED_BYTES + 1), Queue::default());
    let mut push = |text: &str| queue.push(|frames| encode_frame(frames, text));
    assert!(push(&snapshot) && push("heartbeat") && push(&snapshot));
    assert!(!push("heartbeat"));
    assert!(queue.frames.len() < 100);
}
