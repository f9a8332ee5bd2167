//! Neither strangers nor a member can exhaust a depot.

use std::net::UdpSocket;

use super::*;

fn stranger() -> NodeKey {
    NodeKey::from_seed([7; 32]).unwrap()
}

impl Call {
    /// Waits until the depot has closed a connection that it never admitted.
    async fn closed(mut self) {
        let end = async {
            if let Ok(mut lanes) = self.link.accept_lanes().await {
                lanes.greeting.read(LARGEST_FRAME).await.unwrap_err();
            }
        };
        timeout(PATIENCE, end).await.unwrap();
    }
}

#[test]
fn a_stranger_that_never_greets_or_sends_too_much_is_cut_off() {
    let scene = Scene::new();
    block_on(async {
        let (silent, mut flooding) = (
            Call::dial(&scene.depot, &stranger()).await,
            Call::dial(&scene.depot, &stranger()).await,
        );
        // It pings, so only the limit on the greeting can end it.
        let line = silent.link.line.clone();
        tokio::spawn(async move { line.watch().await });
        let mut sent = 0;
        while flooding
            .ours
            .bulk
            .write(vec![0; 1 << 16].into())
            .await
            .is_ok()
        {
            sent += 1 << 16;
        }
        assert!(sent < 8 << 20, "{sent}");
        silent.closed().await;
    });
    scene.assert_unharmed();
}

#[test]
fn a_crowd_of_strangers_keeps_no_member_out() {
    let Scene { depot, honest, .. } = Scene::new();
    let honest = honest.stop();
    let _honest = block_on(async {
        let dialler = dialler(&depot, &stranger());
        // Handshakes that are begun and never finished: their first packets pass through here, and no answer does.
        let relay = UdpSocket::bind("127.0.0.1:0").unwrap();
        relay.set_read_timeout(Some(PATIENCE)).unwrap();
        let (outward, mut packet) = (UdpSocket::bind("127.0.0.1:0").unwrap(), [0; 2048]);
        for _ in 0..1100 {
            tokio::spawn(dialler.clone().dial(relay.local_addr().unwrap()));
            let length = relay.recv(&mut packet).unwrap();
            outward.send_to(&packet[..length], depot.address()).unwrap();
        }
        let mut lingering = Vec::new();
        while lingering.len() < 600 {
            lingering.extend(dialler.clone().dial(depot.address()).await);
        }
        let honest = honest.ready();
        honest.put(3, "3", "through the crowd");
        honest.sync();
        honest
    });
    assert!(depot.has(3));
    assert_eq!(
        depot.network.peers().len(),
        2,
        "strangers take no room in the table of peers"
    );
}

#[test]
fn a_member_gets_four_connections() {
    let scene = Scene::new();
    block_on(async {
        let mut calls = Vec::new();
        for _ in 0..5 {
            let call = scene.greet().await;
            let line = call.link.line.clone();
            tokio::spawn(async move { line.watch().await });
            calls.push(call);
        }
        assert_eq!(
            calls.remove(0).hung_up().await,
            Rejection::Duplicate.to_string()
        );
    });
    scene.assert_unharmed();
}

#[test]
fn a_frame_that_is_too_large_is_refused_by_its_length() {
    let scene = Scene::new();
    let frame = Bytes::from(vec![0; MAX_FRAME_BYTES + 1]);
    for lane in 0..3 {
        let reason = block_on(async {
            let mut call = scene.greet().await;
            let Lanes {
                control,
                bulk,
                strict,
                ..
            } = &mut call.ours;
            let lane = [control, bulk, strict].into_iter().nth(lane).unwrap();
            tokio::select! {
                reason = Call::farewell(&mut call.theirs.as_mut().unwrap().greeting) => reason,
                never = async { _ = lane.write(frame.clone()).await; std::future::pending().await } => never,
            }
        });
        assert!(reason.contains("a frame of more than"), "{reason}");
    }
    scene.assert_unharmed();
}

#[test]
fn a_member_cannot_fill_the_disk_with_strict_copies() {
    let Scene {
        depot,
        honest,
        stolen,
        folder,
    } = Scene::new();
    let mut depot = depot.stop();
    depot.config.staging_bytes_per_peer = 1 << 20;
    let scene = Scene {
        depot: depot.ready(),
        honest,
        stolen,
        folder,
    };
    let (key, change) = (crate::node::row(9, "3"), invented_move("3"));
    let (mut id, mut encoded) = (change.cells()[0].version, Vec::new());
    change.encode(&mut encoded);
    // The limit is on the peer, so calling again gains it nothing.
    for _ in 0..2 {
        let reason = block_on(async {
            let mut call = scene.greet().await;
            for _ in 0..20 {
                id.time.micros += 1;
                call.send_strict(Message::Part {
                    id,
                    number: 0,
                    rows: vec![(key, encoded.clone()); 1000],
                    awaited: Vec::new(),
                })
                .await;
                call.send_strict(Message::Prepare {
                    id,
                    rows: 1000,
                    after: vec![],
                })
                .await;
            }
            call.hung_up().await
        });
        assert!(reason.contains("too much is undecided"), "{reason}");
    }
    assert!(scene.depot.network.in_doubt().unwrap().len() < 20);
    scene.assert_unharmed();
}
