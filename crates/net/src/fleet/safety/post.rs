//! Carries questions to the depots that hold their scope, and vouchers back.
//!
//! ```text
//! tablet              mate               depot              second depot
//!   Question ----------> ----------------> ----------------->
//!            <---------- <---------------- Voucher
//!            <---------- <---------------- <----------------- Voucher
//! ```
//!
//! Nothing stands, and nothing is repeated. What is dropped on the way only makes the answer "not safe".

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use siding_store::ScopeId;
use tokio::sync::Notify;

use super::{is_depot_of, keeping};
use crate::error::Trouble;
use crate::fleet::retirement;
use crate::greeting::{Notice, short_id};
use crate::node::Node;
use crate::peer::connection::Connection;
use crate::vouching::{Digest, Kept, PAGE_ENTRIES, Page, Question, SafetyNotice, Voucher, runs_of};

/// How often a question is passed on at most. A ring of regional depots is long.
const MAX_HOPS: u8 = 8;
/// Bounds what can pile up for a peer that reads slowly: a question may have 200 kB, and a voucher 6.
const UNSENT_QUESTIONS_MAX: usize = 64;
const UNSENT_MAX: usize = 2048;
/// For how many of a peer's questions the way back is remembered.
const WAYS_BACK_MAX: usize = 256;

/// One connection's share.
#[derive(Default)]
pub(crate) struct Mailbox {
    unsent: Mutex<VecDeque<SafetyNotice>>,
    has_notices: Notify,
    /// The latest questions that came by this connection first.
    questions: Mutex<VecDeque<Digest>>,
}

impl Mailbox {
    /// Waits until there is something to send.
    pub async fn next_notice(&self) -> Notice {
        loop {
            let next = self.unsent.lock().pop_front();
            if let Some(notice) = next {
                return Notice::Safety(notice);
            }
            self.has_notices.notified().await;
        }
    }

    pub fn send(&self, notice: SafetyNotice) {
        let room = match notice {
            SafetyNotice::Question(..) => UNSENT_QUESTIONS_MAX,
            _ => UNSENT_MAX,
        };
        let mut unsent = self.unsent.lock();
        if unsent.len() < room {
            unsent.push_back(notice);
            self.has_notices.notify_one();
        }
    }
}

/// False if there is nobody to send it to.
pub(super) fn ask(node: &Node, page: &Page) -> bool {
    let ways = ways(node, page.scope, None);
    if ways.is_empty() {
        return false;
    }
    let nonce = rand::random();
    let digest = Question::digest(node.store.fleet(), node.id, nonce, page);
    let question = Question {
        nonce,
        asker: node.id,
        page: page.clone(),
        signature: node.store.key().sign(&digest),
    };
    node.vouchers.note_question(digest, page);
    for way in ways {
        let notice = SafetyNotice::Question(question.clone(), MAX_HOPS);
        way.safety.send(notice);
    }
    true
}

pub(crate) fn hear(
    node: &Arc<Node>,
    from: &Arc<Connection>,
    notice: SafetyNotice,
) -> Result<(), Trouble> {
    match notice {
        SafetyNotice::Question(question, hops_left) => {
            return hear_question(node, from, question, hops_left.min(MAX_HOPS));
        }
        SafetyNotice::Voucher(voucher) => hear_voucher(node, from, voucher),
        SafetyNotice::Leave { id, remaining } => {
            retirement::hear_leave(node, from, id, Some(remaining))
        }
        SafetyNotice::Halt { id } => retirement::hear_leave(node, from, id, None),
        SafetyNotice::Word { id, risk } => node.retirement.hear_word(from.peer, id, risk),
    }
    Ok(())
}

fn hear_question(
    node: &Node,
    from: &Arc<Connection>,
    question: Question,
    hops_left: u8,
) -> Result<(), Trouble> {
    let Question { asker, page, .. } = &question;
    let digest = Question::digest(node.store.fleet(), *asker, question.nonce, page);
    if page.entries.len() > PAGE_ENTRIES || !question.signature.is_by(*asker, &digest) {
        return Err(Trouble::Failed(
            "the peer sent a forged question".to_owned(),
        ));
    }
    let member = node.authority.member(*asker);
    let may_ask = |holds: &siding_store::ScopeSet| holds.contains(page.scope);
    let is_entitled = member.is_some_and(|it| {
        it.shut_out.is_none() && (may_ask(&it.ever_held) || it.placeable.iter().any(may_ask))
    });
    if !is_entitled || node.vouchers.has_asked(digest) || !note_way_back(node, from, digest) {
        return Ok(());
    }
    if let Some(hops_left) = hops_left.checked_sub(1) {
        for way in ways(node, page.scope, Some(from)) {
            let notice = SafetyNotice::Question(question.clone(), hops_left);
            way.safety.send(notice);
        }
    }
    if is_depot_of(node, node.id, page.scope) {
        // First, so that a folder which is found to have gone back meanwhile is doubted again.
        let incarnation = node.store.incarnation();
        let mut kept = keeping::kept_here(node, page)?;
        if node.retirement.is_leaving() {
            kept.fill(Kept::Not);
        }
        let runs = runs_of(&kept);
        let message = Voucher::digest(digest, incarnation, &runs);
        from.safety.send(SafetyNotice::Voucher(Voucher {
            question: digest,
            depot: node.id,
            incarnation,
            runs,
            signature: node.store.key().sign(&message),
        }));
    }
    Ok(())
}

/// False if the question has come by another way already.
fn note_way_back(node: &Node, from: &Connection, question: Digest) -> bool {
    // With two ways back, a voucher could go round in a circle.
    let _turn = node.vouchers.routing.lock();
    if way_back(node, question).is_some() {
        return false;
    }
    let mut questions = from.safety.questions.lock();
    questions.push_front(question);
    questions.truncate(WAYS_BACK_MAX);
    true
}

fn way_back(node: &Node, question: Digest) -> Option<Arc<Connection>> {
    let mut connections = node.connections().into_iter();
    connections.find(|it| it.safety.questions.lock().contains(&question))
}

/// One that is not as it should be is ignored: the peer may only have passed it on.
fn hear_voucher(node: &Node, from: &Connection, voucher: Voucher) {
    let message = Voucher::digest(voucher.question, voucher.incarnation, &voucher.runs);
    let depot = node.authority.member(voucher.depot);
    let Some(depot) = depot.filter(|it| it.role().is_depot()) else {
        return;
    };
    if voucher.runs.len() > PAGE_ENTRIES || !voucher.signature.is_by(depot.node, &message) {
        return;
    }
    if node.vouchers.has_asked(voucher.question) {
        node.note_incarnation(depot.node, voucher.incarnation);
        node.vouchers.keep(voucher, &depot);
    } else if let Some(way) = way_back(node, voucher.question)
        && way.peer != from.peer
    {
        way.safety.send(SafetyNotice::Voucher(voucher));
    }
}

/// Where a question about `scope` goes from here, if it has come `from` that connection.
fn ways(node: &Node, scope: ScopeId, from: Option<&Arc<Connection>>) -> Vec<Arc<Connection>> {
    let mut ways = node.connections();
    ways.retain(|it| !it.line.is_silent());
    let has_depot = ways.iter().any(|it| node.is_depot(it.peer));
    if node.is_depot(node.id) {
        // A depot's tablets lead to no other depot, unless one is all that it has been given to call.
        ways.retain(|it| node.is_depot(it.peer) || (!has_depot && it.line.dialled));
        // A depot that has asked this one has asked its other contacts too.
        let sender = from.filter(|it| node.is_depot(it.peer));
        if let Some(told) = sender.map(|it| it.neighbours()) {
            ways.retain(|it| !told.contacts.contains(&short_id(it.peer)));
        }
    } else if ways.iter().any(|it| is_depot_of(node, it.peer, scope)) {
        // Its mates would only send it over the same links again.
        ways.retain(|it| node.is_depot(it.peer));
    }
    ways.retain(|it| from.is_none_or(|from| from.peer != it.peer));
    ways
}
