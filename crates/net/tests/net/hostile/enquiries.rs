//! Enquiries and statements stay in a depot's memory, so a stolen tablet must not be able to pile them up.

use std::collections::BTreeSet;

use siding_store::Signature;

use super::*;

type Lane = (ScopeId, WriterId);
/// As `fleet/delivery.rs` encodes them.
type Enquiry = (u64, NodeId, Vec<Lane>, Signature);
type Statement = (u64, NodeId, u64, u64, bool, Vec<u64>, Signature);

fn bytes_of(content: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(content).unwrap()
}

impl Scene {
    /// The id of this scene's enquiry with that nonce.
    fn id(&self, nonce: u64) -> u64 {
        let content = bytes_of(&(self.stolen.node(), nonce));
        let hash = blake3::derive_key("siding delivery id", &content);
        u64::from_be_bytes(*hash.first_chunk().unwrap())
    }

    fn enquiry(&self, nonce: u64, lane_count: usize) -> Enquiry {
        let lanes = vec![(ScopeId::GLOBAL, self.stolen.writers()[0]); lane_count];
        let content = bytes_of(&(self.stolen.fleet().0, nonce, &lanes));
        let message = blake3::derive_key("siding delivery enquiry", &content);
        let key = self.stolen.key();
        (nonce, key.id(), lanes, key.sign(&message))
    }
}

impl Call {
    async fn notify(&mut self, notice: Notice) {
        let frame = bytes_of(&notice).into();
        self.ours.greeting.write(frame).await.unwrap();
    }

    async fn enquire(&mut self, enquiry: &Enquiry) {
        let enquiry = postcard::from_bytes(&bytes_of(enquiry)).unwrap();
        self.notify(Notice::Enquiry(enquiry, 0)).await;
    }

    /// The statements that arrive, up to the first that answers the enquiry `last`.
    async fn statements_until(&mut self, last: u64) -> Vec<Statement> {
        let mut statements = Vec::<Statement>::new();
        while statements.last().is_none_or(|it| it.0 != last) {
            statements.push(self.next_statement().await);
        }
        statements
    }

    /// All statements that are due, up to those of two further enquiries, with `nonce` and the next. One review sends
    /// its statements in no order, so only the second shows that the review which answered the first is over.
    async fn due_statements(&mut self, scene: &Scene, nonce: u64) -> Vec<Statement> {
        let mut statements = Vec::new();
        for nonce in [nonce, nonce + 1] {
            self.enquire(&scene.enquiry(nonce, 0)).await;
            statements.extend(self.statements_until(scene.id(nonce)).await);
        }
        statements
    }

    async fn next_statement(&mut self) -> Statement {
        let lane = &mut self.theirs.as_mut().unwrap().greeting;
        loop {
            let frame = timeout(PATIENCE, lane.read(LARGEST_FRAME)).await;
            if let Notice::Statement(it) = postcard::from_bytes(&frame.unwrap().unwrap()).unwrap() {
                return postcard::from_bytes(&bytes_of(&it)).unwrap();
            }
        }
    }
}

/// The thief withdraws each large enquiry, and at once makes an empty one with the same id.
#[test]
fn a_small_enquiry_does_not_keep_a_large_one_standing() {
    const LAST: u64 = 100;
    let scene = Scene::new();
    let statements = block_on(async {
        let mut call = scene.greet().await;
        for id in 0..40 {
            call.enquire(&scene.enquiry(id, 8000)).await;
            call.notify(Notice::Withdrawal(scene.id(id))).await;
            call.enquire(&scene.enquiry(id, 0)).await;
        }
        call.due_statements(&scene, LAST).await;

        // The depot answers anew each enquiry that still stands and names a head that has moved.
        write(&scene.stolen, &[(5, "", "news")]).unwrap();
        let writer = scene.stolen.writers()[0];
        let head = scene.stolen.snapshot().head(ScopeId::GLOBAL, writer);
        let heads = VersionVector::from([((ScopeId::GLOBAL, writer), head.unwrap().unwrap())]);
        scene
            .depot
            .store
            .publish(Publication::new(Vec::new(), heads))
            .unwrap();
        call.due_statements(&scene, LAST + 2).await
    });
    let large = statements.iter().filter(|it| !it.5.is_empty());
    assert_eq!(large.count(), 0, "withdrawn enquiries are still answered");
}

/// The thief answers its own enquiry in the name of a made-up depot. What a node keeps, it passes back.
#[test]
fn a_depot_keeps_no_statement_that_it_has_not_asked_for() {
    let scene = Scene::new();
    let (enquiry, stranger) = (scene.enquiry(1, 1), NodeKey::from_seed([7; 32]).unwrap());
    let content = (1u64, 1u64, false, vec![0u64]);
    let signed = bytes_of(&(scene.stolen.fleet().0, &enquiry, &content));
    let signature = stranger.sign(&blake3::derive_key("siding delivery statement", &signed));
    let forged: Statement = (
        scene.id(1),
        stranger.id(),
        1,
        1,
        false,
        content.3,
        signature,
    );
    let statements = block_on(async {
        let mut call = scene.greet().await;
        call.enquire(&enquiry).await;
        let forged = postcard::from_bytes(&bytes_of(&forged)).unwrap();
        call.notify(Notice::Statement(forged)).await;
        call.due_statements(&scene, 2).await
    });
    assert!(statements.iter().all(|it| it.1 == scene.depot.store.node()));
}

/// The thief has seen the nonce of a mate's enquiry, and gets to the depot first with one of its own.
#[test]
fn an_enquiry_is_answered_although_a_thief_has_taken_its_id() {
    let mut scene = Scene::new();
    let folder = scene.depot.tablet("mate", &["3"]).ready().stop();
    let statements = block_on(async {
        let mut thief = scene.greet().await;
        thief.enquire(&scene.enquiry(1, 0)).await;
        thief.statements_until(scene.id(1)).await;

        // The scene's calls are made with whichever store it has.
        scene.stolen = open_store(folder.folder.path());
        let mut mate = scene.greet().await;
        mate.enquire(&scene.enquiry(1, 1)).await;
        mate.due_statements(&scene, 2).await
    });
    let is_answered = statements
        .iter()
        .any(|it| it.0 == scene.id(1) && it.5.len() == 1);
    assert!(is_answered, "the mate's enquiry is not answered");
}

/// The thief and a mate call one regional depot, which passes their enquiries on to a depot.
#[test]
fn an_enquiry_is_answered_although_a_thief_has_used_up_a_relays_allowance() {
    let mut scene = Scene::new();
    let folder = scene.depot.tablet("mate", &["3"]).ready().stop();
    let relay = scene.depot.tablet("relay", &["3"]).listening().ready();
    relay.sync();
    let _depot = std::mem::replace(&mut scene.depot, relay);
    block_on(async {
        let pass_on = |enquiry: Enquiry| {
            Notice::Enquiry(postcard::from_bytes(&bytes_of(&enquiry)).unwrap(), 1)
        };
        let mut thief = scene.greet().await;
        // Sixteen are just within the allowance, and the last is taken because they are.
        for nonce in 0..17 {
            thief.notify(pass_on(scene.enquiry(nonce, 8160))).await;
        }
        let mut answered = BTreeSet::new();
        while answered.len() < 16 {
            answered.insert(thief.next_statement().await.0);
        }

        scene.stolen = open_store(folder.folder.path());
        let mut mate = scene.greet().await;
        mate.notify(pass_on(scene.enquiry(1, 1))).await;
        mate.statements_until(scene.id(1)).await;
    });
}
