//! A depot passes a member's packets only to other depots, and only in so many tunnels.

use siding_net::greeting::{Closure, TunnelNotice};

use super::*;

impl Call {
    /// Asks for a tunnel to `holder`, and waits for the answer.
    async fn open_tunnel(&mut self, id: u64, holder: NodeId) -> Result<(), Closure> {
        let request = Notice::Tunnel(TunnelNotice::Open(id, holder, false));
        let frame = postcard::to_stdvec(&request).unwrap().into();
        self.ours.greeting.write(frame).await.unwrap();
        loop {
            let frame = self.theirs.as_mut().unwrap().greeting.read(LARGEST_FRAME);
            match postcard::from_bytes(&timeout(PATIENCE, frame).await.unwrap().unwrap()).unwrap() {
                Notice::Tunnel(TunnelNotice::Ready(it, _)) if it == id => return Ok(()),
                Notice::Tunnel(TunnelNotice::Close(it, closure)) if it == id => {
                    return Err(closure);
                }
                _ => {}
            }
        }
    }
}

#[test]
fn a_member_gets_only_a_few_tunnels_and_only_to_connected_depots() {
    let scene = Scene::new();
    let second = scene.depot.depot("second").ready();
    let absent = scene.depot.depot("absent").ready();
    let absent_id = absent.store.node();
    absent.stop();
    block_on(async {
        let mut call = scene.greet().await;
        let (mate, itself) = (scene.honest.store.node(), scene.depot.store.node());
        for other in [mate, itself, scene.stolen.node(), NodeId([7; 32])] {
            assert_eq!(call.open_tunnel(1, other).await, Err(Closure::Refused));
        }
        assert_eq!(
            call.open_tunnel(2, absent_id).await,
            Err(Closure::OutOfReach)
        );

        let holder = second.store.node();
        assert_eq!(call.open_tunnel(100, holder).await, Ok(()));
        assert_eq!(call.open_tunnel(100, holder).await, Err(Closure::Refused));
        for id in 101..116 {
            assert_eq!(call.open_tunnel(id, holder).await, Ok(()));
        }
        assert_eq!(call.open_tunnel(116, holder).await, Err(Closure::TooMany));
    });
    scene.assert_unharmed();
}
